# frozen_string_literal: true

module Tidewater
  # Tells a handler to stop, and notes whether the handler has seen that, after which it may have given up.
  class Cancellation
    # A condition variable cannot wait for an infinite time.
    WAIT_MAX = 3600

    def initialize
      @lock = Mutex.new
      @changed = ConditionVariable.new
      @set = @seen = false
    end

    def seen? = @seen

    def set
      @lock.synchronize do
        @set = true
        @changed.broadcast
      end
    end

    def wait(seconds)
      deadline = Clock.now + seconds
      @lock.synchronize do
        @changed.wait(@lock, (deadline - Clock.now).clamp(0, WAIT_MAX)) until @set || Clock.now >= deadline
        @seen = @set
      end
    end
  end
end

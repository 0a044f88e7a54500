# frozen_string_literal: true

module Tidewater
  # The crash suspects that this process runs. Each dispatcher keeps its own apart, and only the process sees all.
  module Suspects
    @lock = Mutex.new
    @turns = {}
    @queues = {}

    class << self
      # A job of any queue may crash the process, so the cluster must not blame one queue's alone.
      def add_queue(queue) = @lock.synchronize { @queues[queue] = true }

      def queue_count = @queues.size

      # False for a suspect that must go back, as one from another dispatcher has its turn.
      def admit?(delivery)
        return true unless delivery['turn_ms']

        @lock.synchronize do
          dispatcher = delivery['dispatcher']
          next false if @turns.each_value.any? { |other, ends_at| other != dispatcher && ends_at > Clock.now }

          @turns[delivery['lease']] = [dispatcher, Clock.now + (delivery['turn_ms'] / 1000.0)]
          true
        end
      end

      def end_turn(lease) = @lock.synchronize { @turns.delete(lease) }
    end
  end
end

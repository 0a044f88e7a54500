# frozen_string_literal: true

module Tidewater
  # One call of a {Bulk} handler. Its jobs have not started while it fills, so they can be cancelled or expire.
  class BulkCall
    # How long it waits for the other checks once one has its answer. A stopped shard must not hold it up.
    STRAGGLER = 0.5
    # How soon it notices a stop.
    TICK = 0.05

    def initialize(bulk, first)
      @bulk = bulk
      @runs = [first]
      @due_at = Clock.now + bulk.wait
      @lock = Mutex.new
      @changed = ConditionVariable.new
    end

    # False if the call takes no more jobs.
    def add?(run)
      @lock.synchronize do
        return false if @closed || full?

        @runs << run
        @changed.signal if full?
        true
      end
    end

    def size = @runs.size

    # The block says whether the worker is stopping. Returns once the jobs' slots are free.
    def perform(&stopping)
      @lock.synchronize do
        @changed.wait(@lock, (@due_at - Clock.now).clamp(0, TICK)) until full? || Clock.now >= @due_at || stopping.call
        @closed = true
      end
      Run.perform(@runs, confirm(@runs, stopping), @bulk.handler)
    end

    private

    def full? = @runs.size >= @bulk.max

    # Takes the steps of "Before you start a job" in docs/reference/http.md for all at once, and gives those that pass.
    def confirm(runs, stopping)
      until stopping.call
        return runs if runs.all?(&:may_start?)

        runs = check(runs)
      end
      []
    end

    def check(runs)
      answers = {}
      all_fresh = runs.all?(&:fresh?)
      runs.each do |run|
        run.check(tells_of_start: all_fresh) do |passed|
          @lock.synchronize do
            answers[run] = passed
            @changed.signal
          end
        end
      end
      @lock.synchronize do
        @changed.wait(@lock) while answers.empty?
        deadline = Clock.now + STRAGGLER
        @changed.wait(@lock, (deadline - Clock.now).clamp(0..)) until answers.size == runs.size || Clock.now >= deadline
        runs.select { |run| answers[run] }
      end
    end
  end
end

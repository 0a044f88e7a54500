# frozen_string_literal: true

module Tidewater
  # Takes jobs while it has free slots, and runs each handler on a thread of its own.
  class Worker
    WAIT_MS = 15_000
    TICK = 0.05
    # It takes no more jobs while so many that have ended await the answers to their outcomes.
    UNANSWERED_MAX = 2000
    # Nor while those need so many renewals a second, which could fill a thin link.
    RENEWAL_RATE_MAX = 300
    # Ruby gives such a thread an eighth of the usual time slice, so busy handlers hold up a renewal that much less.
    HANDLER_PRIORITY = -3
    private_constant :WAIT_MS, :TICK, :UNANSWERED_MAX, :RENEWAL_RATE_MAX, :HANDLER_PRIORITY

    # Waits for SIGTERM or SIGINT, or for one of the workers to fail, and then closes them all.
    def self.run_until_signalled(workers)
      parent = Process.pid
      before = %w[TERM INT].to_h do |signal|
        # A handler must still be able to end the children that it forks.
        [signal, trap(signal) { Process.pid == parent ? workers.each(&:stop) : raise(SignalException, signal) }]
      end
      sleep TICK until workers.any?(&:stopping?)
      workers.each(&:stop).each(&:close).each(&:join)
    ensure
      before&.each { |signal, handler| trap(signal, handler) }
    end

    def initialize(nodes, outcomes, on_warning, handlers, queue: 'default', name: nil, slots: nil, lease: nil,
                   grace: 30)
      call_sizes = handlers.is_a?(Hash) ? handlers.values.grep(Bulk).map(&:max) : []
      # One bulk call fills while another runs.
      slots ||= 5 + (2 * call_sizes.sum)
      unless slots.is_a?(Integer) && slots >= (call_sizes.max || 1)
        raise NotDone.new('invalid', "slots must be at least #{call_sizes.max || 1}, got #{slots.inspect}")
      end

      @nodes = nodes
      @outcomes = outcomes
      @on_warning = on_warning
      @handlers = handlers.is_a?(Hash) ? handlers.transform_keys(&:to_s) : Hash.new(handlers)
      @demand = { queue:, types: (@handlers.keys if handlers.is_a?(Hash)), lease_ms: Forms.millis('lease', lease),
                  worker: name || "#{Socket.gethostname[0, 50]}:#{Process.pid}", wait_ms: WAIT_MS }.compact
      @slots = @free_slots = slots
      @grace = Float(grace)
      @runs = []
      @filling = {}
      @lock = Mutex.new
      @freed = ConditionVariable.new
      Suspects.add_queue(queue.to_s)
      @taker = Thread.new { take_jobs }
      @keeper = Thread.new { keep_leases }
    end

    # Takes no more jobs, and returns at once. It is safe in a signal's trap.
    def stop
      @grace_ends_at ||= Clock.now + @grace
      self
    end

    def stopping? = !@grace_ends_at.nil?

    # Stops, and waits for the running jobs and their outcomes.
    def close
      stop
      @keeper.join
      self
    end

    # Waits until the worker has closed, and raises if the cluster turned it away, or it broke down.
    def join
      @keeper.join
      raise @failure if @failure

      self
    end

    def run_until_signalled = Worker.run_until_signalled([self]).first

    private

    def take_jobs
      failures = 0
      while (max = await_slots)
        failures = poll(max, failures)
      end
    rescue StandardError => e
      @failure = e
      @on_warning.call("a worker has stopped: #{e}")
    ensure
      stop
    end

    def await_slots
      @lock.synchronize do
        @freed.wait(@lock, TICK) until stopping? || room?
        @free_slots unless stopping?
      end
    end

    def room?
      return false unless @free_slots.positive?

      @runs.empty? || @runs.size - @slots < [UNANSWERED_MAX, RENEWAL_RATE_MAX * @runs.last.renew_every].min
    end

    # Gives the number of polls running that have failed.
    def poll(max, failures)
      deliveries, leased_at = @nodes.poll({ **@demand, max: }) { stopping? }
      deliveries.each { |delivery| start(delivery, leased_at) }
      0
    rescue Error => e
      raise unless e.transient?

      @on_warning.call("no node gives jobs: #{e}") if failures % 8 == 7
      sleep Clock.pause_after(failures + 1) unless stopping?
      failures + 1
    end

    def start(delivery, leased_at)
      run = Run.new(delivery, leased_at, @outcomes, @on_warning)
      @lock.synchronize { @runs << run }
      return run.release if stopping? || !Suspects.admit?(delivery)

      change_free_slots(-1)
      handler = @handlers[run.job.type]
      handler.is_a?(Bulk) ? gather(run, handler) : on_thread([run]) { run.perform(handler) }
    end

    def gather(run, bulk)
      run.renews_before_start = true
      return if @filling[run.job.type]&.add?(run)

      call = @filling[run.job.type] = BulkCall.new(bulk, run)
      on_thread(call) { call.perform { stopping? } }
    end

    # Frees a slot for each of the jobs once the block has ended.
    def on_thread(jobs)
      Thread.new do
        Thread.current.priority = HANDLER_PRIORITY
        yield
      ensure
        change_free_slots(jobs.size)
      end
    end

    def change_free_slots(change)
      @lock.synchronize do
        @free_slots += change
        @freed.signal
      end
    end

    def keep_leases
      loop do
        taking = @taker.alive?
        runs = @lock.synchronize { @runs.delete_if(&:over?).dup }
        break if runs.empty? && !taking

        now = Clock.now
        runs.each(&:release) if stopping? && now >= @grace_ends_at
        runs.each { |run| run.tick(now) }
        sleep TICK
      end
    ensure
      stop
    end
  end
end

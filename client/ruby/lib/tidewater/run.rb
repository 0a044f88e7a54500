# frozen_string_literal: true

module Tidewater
  # One attempt at one job. It renews the lease until its one outcome has an answer.
  class Run
    # A policy may grant more at first than an extension can.
    EXTENSION_MS_MAX = 12 * 3_600_000
    # For follow-ups that a proxy will not pass on. The job waits uncharged, as it does for those that have no room.
    NO_ROOM = { action: 'release', retry_in_ms: 10_000 }.freeze

    attr_reader :job
    # A job that waits for a bulk call may do so for longer than its lease.
    attr_writer :renews_before_start

    # Gives the jobs of the `ready` runs to one call of the handler, and the others back.
    def self.perform(runs, ready, handler)
      started = ready.select(&:start)
      (runs - started).each(&:release)
      failure = { action: 'fail', error: "the handler's thread was ended" }
      handler.call(started.map(&:job)) unless started.empty?
      failure = nil
    rescue Exception => e # rubocop:disable Lint/RescueException -- A LoadError or an exit fails only its jobs.
      failure = Forms.failure(e)
    ensure
      started&.each { |run| run.conclude(failure) }
      runs.each(&:leave)
    end

    def initialize(delivery, leased_at, outcomes, on_warning)
      @delivery = delivery
      @outcomes = outcomes
      @on_warning = on_warning
      @cancellation = Cancellation.new
      @follow_ups = []
      @job = Job.new(delivery, @cancellation, @follow_ups)
      @owes_start = delivery['expires']
      @freshness = Freshness.new(leased_at, (delivery['start_within_ms'] || Float::INFINITY) / 1000.0)
      @extension_ms = [delivery['lease_ms'], EXTENSION_MS_MAX].min
      @renew_at = leased_at + renew_every
      @lease_ends_at = leased_at + (delivery['lease_ms'] / 1000.0)
      @answered = Queue.new
      @lock = Mutex.new
    end

    def renew_every = @extension_ms / 3000.0

    def over? = @answered.closed?

    # Returns once the job's slot is free.
    def perform(handler) = Run.perform([self], confirm ? [self] : [], ->(jobs) { handler.call(jobs.first) })

    def fresh? = @freshness.holds?

    # Only an extension keeps a job that can expire from doing so half done, and the handler may end the process.
    def may_start? = fresh? && !@owes_start

    # Asks the cluster whether the job may still start, and yields the answer.
    def check(tells_of_start:)
      asked_at = Clock.now
      precedes_start = !(@owes_start && tells_of_start)
      @owes_start &&= !tells_of_start
      renew(precedes_start:) do |holds|
        @freshness.checked(asked_at)
        yield holds && !@freshness.expired?
      end
    end

    # The handler is never called for a job that went back as unseen.
    def start = @lock.synchronize { @overrun_at = Clock.now + (@delivery['max_run_ms'] / 1000.0) unless @outcome }

    def conclude(failure)
      failure = Forms.failure(job.failure) if job.failure
      finish { @cancellation.seen? ? { action: 'release' } : failure || completion }
    end

    # A large outcome keeps its slot until it is saved, which bounds their memory.
    def leave
      Suspects.end_turn(@delivery['lease'])
      @answered.pop if @outcome && Outcomes.bulky?(@outcome)
    end

    # Gives the job back uncharged, whatever its handler goes on to do.
    def release
      finish { { action: 'release', precedes_start: (true unless @overrun_at) }.compact }
      @cancellation.set
    end

    # Its lease cannot run out before its start, as a check may yet find it alive.
    def tick(now)
      watch(now) if @overrun_at
      # It awaits no earlier renewal, as a proxy may have given that one to a hung node.
      renew if (@overrun_at || @renews_before_start) && now >= @renew_at && !@stale
    end

    private

    def watch(now)
      if now >= @overrun_at && finish { { action: 'fail', error: 'it ran for longer than max_run_ms' } }
        @cancellation.set
        @on_warning.call("job #{job.id.inspect} ran for longer than max_run_ms, and keeps its slot until it returns")
      end
      @cancellation.set if now >= @lease_ends_at
    end

    def confirm
      until @outcome
        return true if may_start?

        passed = Queue.new
        check(tells_of_start: fresh?) { |answer| passed << answer }
        return false unless passed.pop
      end
      false
    end

    def completion
      problem = FollowUps.problem_of(@follow_ups)
      return { action: 'fail', error: problem } if problem

      follow_ups = @follow_ups.empty? ? {} : { enqueue: @follow_ups, settle_if_refused: true }
      { action: 'complete', result_base64: job.result && [job.result].pack('m0'), **follow_ups }.compact
    end

    def renew(precedes_start: @owes_start && @delivery.key?('start_within_ms'))
      asked_at = Clock.now
      @renew_at = asked_at + renew_every
      report({ action: 'extend', lease_ms: @extension_ms, precedes_start: precedes_start || nil }.compact) do |status|
        @lease_ends_at = [@lease_ends_at, asked_at + (@extension_ms / 1000.0)].max if status == 'ok'
        @stale = true if status == 'stale'
        @cancellation.set if @stale
        yield status == 'ok' if block_given?
      end
    end

    # Reports the block's outcome if it is the first, and gives whether it was.
    def finish
      @lock.synchronize do
        return false if @outcome

        @outcome = yield
      end
      report(@outcome) do |_, error|
        @outcome[:enqueue] && error&.code == 'too_large' ? report(NO_ROOM) { @answered.close } : @answered.close
      end
      true
    end

    def report(outcome)
      @outcomes.report({ lease: @delivery['lease'], **outcome }) do |result|
        failed = result.is_a?(Error)
        @on_warning.call("an outcome of job #{job.id.inspect} was not confirmed: #{result}") if failed && !over?
        failed ? yield(nil, result) : yield(result['status'], nil)
      end
    end
  end
end

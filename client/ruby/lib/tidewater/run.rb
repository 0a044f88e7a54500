# frozen_string_literal: true

module Tidewater
  # One attempt at one job. It renews the lease until its one outcome has an answer.
  class Run
    # A policy may grant more at first than an extension can.
    EXTENSION_MS_MAX = 12 * 3_600_000

    attr_reader :job

    def initialize(delivery, leased_at, outcomes, on_warning)
      @delivery = delivery
      @outcomes = outcomes
      @on_warning = on_warning
      @cancellation = Cancellation.new
      @job = Job.new(delivery, @cancellation)
      @freshness = Freshness.new(leased_at, (delivery['start_within_ms'] || Float::INFINITY) / 1000.0)
      @extension_ms = [delivery['lease_ms'], EXTENSION_MS_MAX].min
      @renew_at = leased_at + renew_every
      @lease_ends_at = leased_at + (delivery['lease_ms'] / 1000.0)
      @answered = Queue.new
      @lock = Mutex.new
    end

    def renew_every = @extension_ms / 3000.0

    def over? = @answered.closed?

    # Returns once the job's slot is free. A large result keeps it until it is saved, which bounds their memory.
    def perform(handler)
      may_start? && start ? call(handler) : release
      @answered.pop if Outcomes.bulky?(@outcome)
    ensure
      Suspects.end_turn(@delivery['lease'])
    end

    # Gives the job back uncharged, whatever its handler goes on to do.
    def release
      finish { { action: 'release', precedes_start: (true unless @overrun_at) }.compact }
      @cancellation.set
    end

    # Does nothing before the start: until then its checks renew the lease, and may yet find it alive.
    def tick(now)
      return unless @overrun_at

      if now >= @overrun_at && finish { { action: 'fail', error: 'it ran for longer than max_run_ms' } }
        @cancellation.set
        @on_warning.call("job #{job.id.inspect} ran for longer than max_run_ms, and keeps its slot until it returns")
      end
      @cancellation.set if now >= @lease_ends_at
      # It awaits no earlier renewal, as a proxy may have given that one to a hung node.
      renew if now >= @renew_at && !@stale
    end

    private

    # Only an extension keeps a job that can expire from doing so half done, and the handler may end the process.
    def may_start?
      owes_start = @delivery['expires']
      until @outcome
        fresh = @freshness.holds?
        return true if fresh && !owes_start

        owes_start &&= !fresh
        return false unless check(precedes_start: owes_start && @delivery.key?('start_within_ms'))
      end
      false
    end

    def check(precedes_start:)
      asked_at = Clock.now
      holds = Queue.new
      renew(precedes_start:) { |ok| holds << ok }
      return false if !holds.pop || @freshness.expired?

      @freshness.checked(asked_at)
      true
    end

    # The handler is never called for a job that went back as unseen.
    def start = @lock.synchronize { @overrun_at = Clock.now + (@delivery['max_run_ms'] / 1000.0) unless @outcome }

    def call(handler)
      outcome = { action: 'fail', error: "the handler's thread was ended" }
      handler.call(job)
      outcome = { action: 'complete', result_base64: job.result && [job.result].pack('m0') }.compact
    rescue Exception => e # rubocop:disable Lint/RescueException -- A LoadError or an exit fails only its job.
      outcome = Forms.failure(e)
    ensure
      finish { @cancellation.seen? ? { action: 'release' } : outcome }
    end

    def renew(precedes_start: false)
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
      report(@outcome) { @answered.close }
      true
    end

    def report(outcome)
      @outcomes.report({ lease: @delivery['lease'], **outcome }) do |result|
        failed = result.is_a?(Error)
        @on_warning.call("an outcome of job #{job.id.inspect} was not confirmed: #{result}") if failed && !over?
        yield failed ? nil : result['status']
      end
    end
  end
end

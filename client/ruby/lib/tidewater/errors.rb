# frozen_string_literal: true

module Tidewater
  # What a call raises. It is either {NotDone} or {Unknown}.
  class Error < StandardError
    attr_reader :code
    # The ID of the job that was being enqueued, if one was.
    attr_reader :job_id

    def initialize(code, message, job_id = nil)
      super(message)
      @code = code
      @job_id = job_id
    end

    # Whether another try may end otherwise.
    def transient? = is_a?(Unknown) || code == 'unreachable'
  end

  # The call had no effect.
  class NotDone < Error; end

  # The job may be saved. Enqueue it again with `job_id`.
  class Unknown < Error; end

  # Raised by a handler to say what becomes of its job. Anything else that it raises is retried by the policy.
  class JobFailure < StandardError
    # A node refuses an outcome with a longer wait.
    WAIT_MAX = 10 * 366 * 86_400

    # The job is retried after so many seconds, if it has an attempt left.
    def self.retry_in(wait, error) = new(error, { action: 'fail', retry_in_ms: millis(wait) })

    # The job becomes a dead letter.
    def self.permanent(error) = new(error, { action: 'fail', permanent: true })

    # The job waits for so many seconds, and is charged no attempt.
    def self.snooze(wait) = new('snoozed', { action: 'release', retry_in_ms: millis(wait) })

    def self.millis(wait)
      seconds = Float(wait, exception: false)
      raise ArgumentError, "the wait must be a number, got #{wait.inspect}" if seconds.nil? || seconds.nan?

      (seconds.clamp(0, WAIT_MAX) * 1000).ceil
    end
    private_class_method :new, :millis

    attr_reader :outcome

    def initialize(error, outcome)
      super(error)
      @outcome = outcome
    end
  end
end

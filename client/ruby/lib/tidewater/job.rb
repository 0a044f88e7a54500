# frozen_string_literal: true

module Tidewater
  # What a handler is given. `sequence` rises with each job of an order key.
  class Job
    RESULT_BYTES_MAX = 64 << 10

    attr_reader :id, :queue, :type, :headers, :attempt, :tenant, :priority, :order_key, :sequence, :result
    # It tells apart the jobs that have had one ID.
    attr_reader :key
    # A UTF-8 string, or a binary one if its bytes are not UTF-8.
    attr_reader :payload
    # Of a part: its batch's handle, and its number.
    attr_reader :batch, :part
    # Of a batch's final job: a hash of `parts`, `completed`, `dead` and `cancelled`.
    attr_reader :progress
    # For a {Bulk} handler to set: this job ends as if its handler had raised that error, whatever the call does.
    attr_accessor :failure

    def initialize(delivery, cancellation, follow_ups)
      @id, @key, @queue, @type, @attempt, @tenant, @order_key, @sequence =
        delivery.values_at('id', 'key', 'queue', 'type', 'attempt', 'tenant', 'order_key', 'sequence')
      @payload = delivery['payload'] || delivery.fetch('payload_base64').unpack1('m0')
      @headers = delivery['headers'] || {}
      @priority = (delivery['priority'] || 'normal').to_sym
      @batch, @part = delivery.values_at('batch', 'part')
      @progress = delivery['progress']&.transform_keys(&:to_sym)
      @cancellation = cancellation
      @follow_ups = follow_ups
    end

    # Sets what a look-up shows under `keep_finished_ms`.
    def result=(result)
      unless result.is_a?(String) && result.bytesize <= RESULT_BYTES_MAX
        raise JobFailure.permanent("result must be a string of at most #{RESULT_BYTES_MAX} bytes")
      end

      @result = result.dup
    end

    # Adds a job that is saved exactly once, in the step that completes this one. It takes no `id` or `order_key`.
    def then_enqueue(type, payload = '', **options)
      # What JSON cannot write must fail the handler, and not the outcome.
      @follow_ups << JSON.parse(JSON.generate(Forms.job(type, payload, **options)))
      nil
    end

    # True once the lease is lost, `max_run_ms` has passed, or a stop's grace is over.
    # A handler that has been told so does not complete its job by returning.
    def cancelled? = @cancellation.wait(0)

    # Sleeps for so many seconds, or until the job is cancelled, and gives `cancelled?`.
    def wait(seconds = Float::INFINITY) = @cancellation.wait(seconds.to_f)
  end
end

# frozen_string_literal: true

module Tidewater
  # Adds a batch's parts, and numbers them. Code that runs again, and adds the same parts in the same order to a final
  # job with the same ID, fills the same batch. For one thread.
  class BatchWriter
    # So many parts may await their answers, after which `add` waits for the oldest.
    UNANSWERED_MAX = 4096
    private_constant :UNANSWERED_MAX

    attr_reader :final_job

    def initialize(client, final_job, submit_form)
      raise NotDone.new('invalid', 'id is held by a job that has no parts', final_job.id) unless final_job.batch

      @client = client
      @final_job = final_job
      @submit_form = submit_form
      @parts = 0
      @unanswered = []
    end

    def handle = final_job.batch

    # Sends the next part, and gives its number. It raises if an earlier one was not saved.
    def add(type, payload = '', **options)
      keeping_failure do
        await_all_but(UNANSWERED_MAX)
        @unanswered << @client.submit(type, payload, **options, batch: handle, part: @parts)
        (@parts += 1) - 1
      end
    end

    # Adds a part that is the final job of a batch of its own. It takes a block as {Client#batch} does.
    def add_batch(type, payload = '', **options)
      inner = keeping_failure { @client.batch(type, payload, **options, batch: handle, part: (@parts += 1) - 1) }
      return inner unless block_given?

      yield inner
      inner.finish
    end

    # Waits until every part is saved, and gives the batch its count. Without this an open batch only times out.
    def finish
      keeping_failure { await_all_but(0) }
      @submit_form.call({ batch: handle, parts: @parts }).receipt
      self
    end

    private

    # The first failure stays, so that no later call can pass over a part that may be missing.
    def keeping_failure
      raise @failure if @failure

      # `Timeout` may leave the block by `throw`, which nothing can rescue.
      @failure = Unknown.new('unavailable', 'an earlier call of this writer was interrupted')
      yield.tap { @failure = nil }
    rescue StandardError => e
      raise @failure = e
    end

    def await_all_but(count)
      @unanswered.shift.receipt while @unanswered.size > count
    end
  end
end

# frozen_string_literal: true

module Tidewater
  # Says that a job is saved. `status` is `:saved` or `:duplicate`, and `id` includes any order key.
  # `batch` is the handle of a final job's batch.
  Receipt = Struct.new(:id, :status, :batch)

  # An enqueue that is under way.
  class Submission
    # Yields the proc that takes the result.
    def initialize(id)
      @id = id
      @settled = Queue.new
      yield(proc do |result|
        @result = result
        @settled.close
      end)
    end

    # Waits until the job is saved, or raises {NotDone} or {Unknown}.
    def receipt
      @settled.pop
      raise @result.class.new(@result.code, @result.message, @id) if @result.is_a?(Error)

      Receipt.new(@result['id'] || @id, @result['status'].to_sym, @result['batch'])
    end
  end
end

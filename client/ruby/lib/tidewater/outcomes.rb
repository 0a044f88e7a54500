# frozen_string_literal: true

module Tidewater
  # Reports a client's outcomes. Those with large results have a line of their own, so that they hold up no renewal.
  class Outcomes
    BULKY_BYTES_MIN = 1000
    BATCH_BYTES_MAX = 256 << 10
    # A timeout that suits enqueues may end within one try at a silent node, and the job would then run again.
    TIMEOUT_MIN = 60
    # A batch with an outcome for a stopped shard gets no quick answer, so the next one does not wait for it.
    PATIENCE = 0.25
    # Long enough that a thin link is not given more than it carries.
    BULKY_PATIENCE = 8

    def self.bulky?(outcome)
      outcome.fetch(:result_base64, '').bytesize + outcome[:enqueue].to_s.bytesize >= BULKY_BYTES_MIN
    end

    def initialize(nodes, timeout)
      @small, @bulky = [PATIENCE, BULKY_PATIENCE].map do |patience|
        Batcher.new(nodes, 'outcomes', timeout: [timeout, TIMEOUT_MIN].max, bytes_max: BATCH_BYTES_MAX, patience:)
      end
    end

    # Calls the block once, with the result or an Error.
    def report(outcome, &done)
      (Outcomes.bulky?(outcome) ? @bulky : @small).add(outcome, &done)
    rescue NotDone => e
      done.call(e)
    end

    def close = [@small, @bulky].each(&:close)
  end
end

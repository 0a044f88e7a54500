# frozen_string_literal: true

module Tidewater
  # A handler whose block gets up to `max` jobs of one type, once it has so many or one has waited `wait` seconds.
  # Each job keeps its own lease, slot and outcome. The block's end counts for each job that has no `failure`.
  class Bulk
    attr_reader :max, :wait, :handler

    def initialize(max:, wait:, &handler)
      @max = Integer(max)
      @wait = Float(wait)
      @handler = handler
      return if handler && @max.positive? && @wait.finite? && @wait >= 0

      raise ArgumentError, 'a Bulk needs a block, a max of at least 1, and a wait of at least 0'
    end
  end
end

# frozen_string_literal: true

module Tidewater
  # Times, all in seconds.
  module Clock
    def self.now = Process.clock_gettime(Process::CLOCK_MONOTONIC)

    # The first few tries find a live node quickly, and later ones spare a cluster that is down.
    def self.pause_after(failures) = [0.01 * (2**[failures, 8].min), 2].min * (0.5 + (rand / 2))
  end
end

# frozen_string_literal: true

module Tidewater
  # The headers by which shards know a job that they have seen before. See docs/reference/http.md.
  class Fence
    def initialize
      @sender = SecureRandom.hex(8)
      @clock_offset = Time.now.to_f - Clock.now
      @in_doubt = false
    end

    # The serials ascend, and no lower one awaits its result. Any of the first `resent` may have been saved.
    def headers_for(serials, resent)
      steps = [0, *serials].each_cons(2).map { |before, serial| serial - before }
      steps.pop while steps.size > 1 && steps.last == 1
      {
        'Tidewater-Sender' => @sender,
        'Tidewater-Serials' => steps.join(','),
        'Tidewater-Time' => ((Clock.now + @clock_offset) * 1000).round.to_s,
        'Tidewater-Resent' => (resent.to_s if @in_doubt)
      }.compact
    end

    # Notes that a try has had no definite answer.
    def doubt
      @in_doubt = true
    end

    # Goes by the node's clock from now on.
    def learn(millis)
      @clock_offset = (millis.to_i / 1000.0) - Clock.now if millis&.match?(/\A\d{1,15}\z/)
    end
  end
end

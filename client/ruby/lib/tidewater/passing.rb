# frozen_string_literal: true

module Tidewater
  # Says which waiting jobs may go beside a try that hangs, and when.
  class Passing
    # A try is passed after so long, and after the time that a thin link needs for it. Its node has been probed by then.
    HUNG = 1.25
    THIN_LINK_BYTES_PER_SECOND = 64_000
    # A whole ID includes its job's order key, and starts with that key's length in bytes.
    WHOLE_ID = /\A~(\h{2})\h{6}~(.+)/m

    # `behind` are the jobs that come next, and have left the line with those of the try.
    def initialize(hung, behind)
      @ahead = hung + behind
      @bytes = hung.sum { |item| item.json.bytesize }
      @since = Clock.now
      @ties = {}
    end

    def due? = Clock.now >= @since + HUNG + @bytes.fdiv(THIN_LINK_BYTES_PER_SECOND)

    def put_off
      @since = Clock.now
    end

    # Those that have no tie to a job that is ahead, or to any that stays behind.
    def free_among(waiting)
      held = @ahead.flat_map { |item| ties_of(item) }.to_set
      waiting.reject { |item| held.merge(ties_of(item)) if item.doubted_at || held.intersect?(ties_of(item)) }
    end

    private

    # Jobs that have one of these values in common must keep their order.
    def ties_of(item)
      @ties[item.serial] ||= begin
        id, *others = JSON.parse(item.json).values_at('id', 'order_key', 'batch')
        length, rest = WHOLE_ID.match(id.to_s)&.captures
        [id, *others, rest&.byteslice(0, length.hex)].compact
      end
    end
  end
end

# frozen_string_literal: true

module Tidewater
  # Sends an item at once when idle and in batches when busy, and again until its result is known.
  class Batcher
    ITEMS_MAX = 1000
    # Shards remember a job for five minutes, and a try may take some of that to reach them.
    RESEND_MAX = 180
    DONE = %w[saved duplicate ok stale].freeze
    REFUSED = %w[invalid quota_exhausted].freeze

    # `doubted_at` is when the first try that may have taken effect was sent. It is by the calendar, which also
    # counts the time for which the machine was suspended.
    Item = Struct.new(:json, :serial, :deadline, :done, :doubted_at)

    # With a `fence`, the items go one batch at a time, which keeps them in order.
    # With `patience`, a batch holds up the next for only so long.
    def initialize(nodes, field, timeout:, bytes_max:, fence: nil, patience: nil)
      @nodes = nodes
      @field = field
      @timeout = timeout
      @bytes_max = bytes_max
      @fence = fence
      @patience = patience
      @lock = Mutex.new
      @arrived = ConditionVariable.new
      @waiting = []
      @serial = 0
    end

    # Calls the block once, on another thread, with the item's result or an Error.
    def add(form, &done)
      json = JSON.generate(form)
      @lock.synchronize do
        raise NotDone.new('closed', 'the client is closed') if @closed

        @sender ||= Thread.new { send_all }.tap { |thread| thread.name = "tidewater-#{@field}" }
        @waiting << Item.new(json, @serial += 1, Clock.now + @timeout, done)
        @arrived.signal
      end
    end

    def close
      @lock.synchronize do
        @closed = true
        @arrived.signal
      end
      @sender&.join
    end

    private

    def send_all
      # The thread that started this one may be a handler's.
      Thread.current.priority = 0
      while await_items
        batch = fill([])
        @patience ? Thread.new(batch) { |own| settle(own) }.join(@patience) : settle(batch)
      end
    end

    def await_items
      @lock.synchronize do
        @arrived.wait(@lock) while @waiting.empty? && !@closed
        !@waiting.empty?
      end
    end

    def fill(batch)
      bytes = batch.sum { |item| item.json.bytesize + 1 }
      @lock.synchronize do
        while batch.size < ITEMS_MAX && (item = @waiting.first)
          bytes += item.json.bytesize + 1
          break if bytes > @bytes_max && !batch.empty?

          batch << @waiting.shift
        end
      end
      batch
    end

    def settle(open)
      size_max = ITEMS_MAX
      failures = 0
      until give_up_on_late(open).empty?
        batch = open.shift(size_max)
        left = try(batch)
        open.unshift(*(left || batch))
        size_max = left ? [size_max * 2, ITEMS_MAX].min : batch.size / 2
        next if left.nil? || left.empty?

        failures = left.size < batch.size ? 1 : failures + 1
        sleep((open.first.deadline - Clock.now).clamp(0, Clock.pause_after(failures)))
        # New jobs cannot go ahead of these, so they go with them.
        fill(open) if @fence
      end
    end

    def give_up_on_late(items)
      items.delete_if do |item|
        next false unless Clock.now >= item.deadline || (item.doubted_at && Time.now - item.doubted_at >= RESEND_MAX)

        message = ['no try had a definite answer in time', @trouble].compact.join(': ')
        refuse(item, item.doubted_at ? 'unavailable' : 'unreachable', message)
        true
      end
    end

    # Gives the items that need another try, or nil if the batch was refused for what may be one item's fault.
    def try(batch)
      sent_at = Time.now
      results = post(batch)
      @trouble = nil
      batch.zip(results).filter_map { |item, result| item unless conclude(item, verdict_of(result), sent_at) }
    rescue Error => e
      return if batch.size > 1 && !e.transient? && %w[invalid too_large].include?(e.code)

      batch.reject { |item| conclude(item, e, sent_at) }
    end

    def post(batch)
      headers = @fence&.headers_for(batch.map(&:serial), (batch.rindex(&:doubted_at) || -1) + 1)
      @nodes.post_batch(@field, batch.map(&:json), headers || {}, batch.first.deadline) do |response|
        @fence&.learn(response['Tidewater-Time'])
      end
    end

    def verdict_of(result)
      status = result['status']
      return result if DONE.include?(status)

      message = result['message'] || status.to_s
      REFUSED.include?(status) ? NotDone.new(result['code'] || status, message) : Unknown.new('unavailable', message)
    end

    # Gives whether that is the item's last word.
    def conclude(item, verdict, sent_at)
      if verdict.is_a?(Unknown)
        item.doubted_at ||= sent_at
        @fence&.doubt
      end
      if verdict.is_a?(Error) && verdict.transient?
        # A try that the deadline cut short says less than the one before it.
        @trouble = verdict.message unless @trouble && Clock.now >= item.deadline
        return false
      end
      verdict.is_a?(Error) ? refuse(item, verdict.code, verdict.message) : item.done.call(verdict)
      true
    end

    # An earlier try may have been saved, unless the job itself is invalid.
    def refuse(item, code, message)
      item.done.call((item.doubted_at && code != 'invalid' ? Unknown : NotDone).new(code, message))
    end
  end
end

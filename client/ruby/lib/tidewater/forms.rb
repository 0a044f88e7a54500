# frozen_string_literal: true

module Tidewater
  # Writes jobs and failures as the HTTP API takes them.
  module Forms
    # More than a node keeps of an error.
    ERROR_CHARS_MAX = 2000

    class << self
      def job(type, payload, id: nil, queue: nil, delay: nil, due_at: nil, expires_in: nil, priority: nil, tenant: nil,
              order_key: nil, if_running: nil, headers: nil, max_delay: nil,
              parts: nil, after: nil, parts_timeout: nil, batch: nil, part: nil)
        {
          id:, type:, queue:, priority:, tenant:, order_key:, if_running:, headers:, **payload(payload),
          delay_ms: millis('delay', delay), expires_in_ms: millis('expires_in', expires_in),
          due_at_ms: millis('due_at', due_at), max_delay_ms: millis('max_delay', max_delay),
          parts:, after:, parts_timeout_ms: millis('parts_timeout', parts_timeout), batch:, part:
        }.compact
      end

      def failure(raised)
        return { action: 'fail', error: text { describe(raised) } } unless raised.is_a?(JobFailure)

        raised.outcome[:action] == 'fail' ? { **raised.outcome, error: text { raised.message } } : raised.outcome
      end

      def millis(name, seconds)
        return if seconds.nil?

        number = Float(seconds, exception: false)
        raise NotDone.new('invalid', "#{name} must be a number, got #{seconds.inspect}") unless number&.finite?

        (number * 1000).ceil
      end

      private

      def payload(payload)
        raise NotDone.new('invalid', "payload must be a String, got #{payload.class}") unless payload.is_a?(String)

        text = payload.dup.force_encoding(Encoding::UTF_8)
        text.valid_encoding? ? { payload: text } : { payload_base64: [payload].pack('m0') }
      end

      def describe(raised) = ["#{raised.class}: #{raised.message}", *raised.backtrace].map(&:b).join("\n")

      def text
        yield.dup.force_encoding(Encoding::UTF_8).scrub[0, ERROR_CHARS_MAX]
      rescue StandardError
        'the handler raised something that cannot be shown'
      end
    end
  end
end

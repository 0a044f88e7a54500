# frozen_string_literal: true

module Tidewater
  # Finds follow-ups that no cluster takes. A refusal of their request's size would pass for a proxy's.
  module FollowUps
    COUNT_MAX = 100
    BYTES_MAX = 1 << 20
    # Far more than a valid job's other fields take.
    NAMES_BYTES_MAX = 64 << 10

    class << self
      # Gives nil if they are within the limits.
      def problem_of(forms)
        return "enqueue must have at most #{COUNT_MAX} jobs, got #{forms.size}" if forms.size > COUNT_MAX
        return 'enqueue has a job whose names are too long' if forms.any? { |form| names_bytes(form) > NAMES_BYTES_MAX }

        bytes = forms.sum { |form| body_bytes(form) }
        "enqueue must have at most #{BYTES_MAX} bytes of payloads and headers, got #{bytes}" if bytes > BYTES_MAX
      end

      private

      def names_bytes(form) = bytes_of(form.except('payload', 'payload_base64', 'headers'))

      def body_bytes(form)
        bytes_of(form['payload'] || form['payload_base64'].unpack1('m0')) + bytes_of(form['headers'])
      end

      def bytes_of(value) = value.is_a?(Hash) ? value.compact.flatten.sum { bytes_of(_1) } : value.to_s.bytesize
    end
  end
end

# frozen_string_literal: true

# The Ruby client's part in HttpMishapsTest, which describes the cases.

require_relative 'support'

# An error's text that cannot be had.
class Unprintable
  def to_s = raise(ArgumentError)
end

def fail_oddly(job)
  raise Tidewater::JobFailure.permanent(Unprintable.new) if job.id == 'object'

  raise Tidewater::JobFailure.snooze(job.id == 'NaN' ? Float::NAN : Float::INFINITY)
end

def tell
  say 'result', yield
rescue Tidewater::Error => e
  say 'result', kind_of(e)
end

mishap, servers, queue = ARGV
client = Tidewater::Client.new(servers, timeout: %w[timeout impatient].include?(mishap) ? 0.5 : 60)
case mishap
when 'timeout' then 2.times { tell { client.enqueue('t', queue:) } }
when 'closed'
  client.close
  tell { client.work(queue:) { nil } }
  tell { client.enqueue('t', queue:) }
when 'burst' then tell { Array.new(2000) { client.submit('t', 'x' * 1000, queue:, delay: 3600) }.each(&:receipt).size }
when 'failures' then client.work(queue:, slots: 1, grace: Float::INFINITY) { |job| fail_oddly(job) }
when 'results' then client.work(queue:, slots: 16) { |job| job.result = 'x' * 60_000 }
# A result of 750 bytes would keep its slot.
when 'modest' then client.work(queue:, slots: 16) { |job| job.result = 'x' * 700 }
when 'impatient' then client.work(queue:) { nil }
end
$stdin.read
client.close

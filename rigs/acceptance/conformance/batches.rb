# frozen_string_literal: true

# The Ruby client's part in ConformanceBatchesTest, which describes the commands.

require_relative 'support'

command, servers, queue, *numbers = ARGV
count, wait_ms, lease_ms = numbers.map(&:to_i)
client = Tidewater::Client.new(servers)

case command
when 'produce'
  client.enqueue('edit', id: 'edit', queue:, if_running: :run_again, delay: 7200, max_delay: 60)
  client.batch('final', id: 'outer', queue:, after: :finished, parts_timeout: 600) do |batch|
    count.times { |i| batch.add('part', i.to_s, queue:) }
    batch.add_batch('final', queue:, parts: 1) { |inner| inner.add('part', '0', queue:) }
  end
  begin
    client.batch('final', id: 'broken', queue:) { |broken| broken.add('*', queue:) }
  rescue Tidewater::NotDone => e
    say 'refused', e.code
  end
  begin
    client.batch('final', id: 'holed', queue:) do |holed|
      holed.add_batch('*', queue:)
    rescue Tidewater::NotDone
      nil
    end
  rescue Tidewater::NotDone => e
    say 'refused', e.code
  end
when 'work'
  step = lambda do |job|
    say 'step', job.payload, job.attempt
    job.then_enqueue('step', "#{job.payload}+", queue:) if job.payload.size < 3
    job.then_enqueue('next', Random.bytes(300_000), queue:, delay: -1) if job.payload == 'large'
    20.times { job.then_enqueue('next', 'x' * 900_000, queue:) } if job.payload == 'huge'
    job.then_enqueue('*', queue:) if job.payload == 'bad'
  end
  part = ->(job) { say 'part', job.part, job.payload }
  final = ->(job) { say 'final', *job.progress.values_at(:parts, :completed) }
  client.work({ part:, final:, step: }, queue:, slots: 16).join
else
  bulk = Tidewater::Bulk.new(max: count, wait: wait_ms / 1000.0) do |jobs|
    say 'call', jobs.size
    jobs.each do |job|
      say 'start', job.id, job.attempt
      job.failure = Tidewater::JobFailure.permanent('its own') if job.id == 'dies'
    end
    raise Tidewater::JobFailure.permanent("the call's") if jobs.any? { |job| job.id == 'throws' }
  end
  client.work({ t: bulk }, queue:, lease: lease_ms / 1000.0).run_until_signalled
end

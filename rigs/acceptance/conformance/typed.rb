# frozen_string_literal: true

# Makes each public call of the Ruby client, with every option, while RBS checks it against the gem's signatures.

Gem.paths = { 'GEM_HOME' => File.join(__dir__, 'gems') }
ENV['RBS_TEST_TARGET'] = %w[Client Submission Worker Job JobFailure].map { |name| "Tidewater::#{name}" }.join(',')
ENV['RBS_TEST_OPT'] = "-I #{Gem::Specification.find_by_name('tidewater').gem_dir}/sig"
ENV['RBS_TEST_LOGLEVEL'] = 'error'
require 'rbs/test/setup'
require_relative 'support'

servers, queue = ARGV
client = Tidewater::Client.new([servers], timeout: 30, on_warning: method(:warn))
seen = Queue.new
worker = client.work(queue:, name: 'typed', slots: 1, lease: 30, grace: 30) do |job|
  job.result = 'done'
  seen << [job.queue == queue, job.type, job.payload, job.headers['h'], job.attempt, job.tenant, job.priority,
           job.order_key, job.sequence.class, job.id.class, job.cancelled?, job.wait(0.01), job.result]
end
client.enqueue(:t, 'é', id: 'a', queue:, delay: 0.01, due_at: Time.now, expires_in: 3600, priority: :high,
                        tenant: 'ann', order_key: 'k', headers: { h: 'v' })
say 'job', *seen.pop
worker.stop.close.join
2.times { say 'receipt', client.submit('t', id: 'b', queue:, if_running: :run_again).receipt.status }
Tidewater::JobFailure.then { |kind| [kind.retry_in(1, 'x'), kind.permanent('x'), kind.snooze(1)] }
begin
  client.enqueue(1)
rescue RBS::Test::Tester::TypeError
  say 'checked', 'a wrong type'
end
client.close

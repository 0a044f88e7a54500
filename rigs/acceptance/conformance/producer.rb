# frozen_string_literal: true

# The Ruby client's part in HttpProducersTest, which describes the commands.

require_relative 'support'

servers, queue, timeout_ms, mode = ARGV
begin
  ca_file = OpenSSL::X509::DEFAULT_CERT_FILE if mode == 'tls'
  client = Tidewater::Client.new(servers, token: 'secret', timeout: timeout_ms.to_i / 1000.0, ca_file:)
rescue Tidewater::Error => e
  say 'result', kind_of(e), e.code
  exit
end

report = lambda do |submission|
  say 'result', *submission.receipt.to_h.values_at(:status, :id)
rescue Tidewater::Error => e
  say 'result', kind_of(e), mode == 'explain' ? e.message : e.job_id
end
submissions = Queue.new
reporter = Thread.new do
  while (submission = submissions.pop)
    report.call(submission)
  end
end
$stdin.each_line do |line|
  id, payload, if_running = line.split
  fork { report.call(client.submit('t', payload, queue:, id: "#{id}-child")) } if mode == 'fork'
  submissions << client.submit('t', payload, queue:, id: (id unless id == '-'), if_running:)
end
submissions.close
reporter.join

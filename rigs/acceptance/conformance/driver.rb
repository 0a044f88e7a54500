# frozen_string_literal: true

# The Ruby client's part in the conformance tests. Conformance.java describes the commands.

require_relative 'support'

def handle(job)
  say 'start', job.id, job.attempt
  verb, millis = job.payload.b.split
  seconds = millis.to_i / 1000.0
  case verb
  when 'sleep' then job.wait(seconds)
  when 'watch' then say('gave-up', job.id) if job.wait
  when 'blind' then sleep seconds
  when 'spin' then spin(seconds)
  when 'order' then say 'order', job.order_key, job.sequence
  when 'crash' then exit!(1)
  when 'permanent' then raise Tidewater::JobFailure.permanent('no such user')
  when 'throw' then exit if job.attempt == 1
  when 'thread-exit' then Thread.exit if job.attempt == 1
  when 'snooze' then raise Tidewater::JobFailure.snooze(seconds)
  else say 'bytes', job.id, job.payload.unpack1('H*')
  end
end

def spin(seconds)
  ends_at = Time.now + seconds
  nil while Time.now < ends_at
end

def produce(client, queue, count, pause_ms)
  submissions = Queue.new
  reporter = Thread.new do
    count.times do |i|
      say 'saved', submissions.pop.receipt.id, i
    rescue Tidewater::Error => e
      say kind_of(e), e.code, i
    end
  end
  count.times do |i|
    submissions << client.submit(i == 1 ? '' : 't', [255, i % 256].pack('C*'), queue:)
    sleep pause_ms / 1000.0 if i % 20 == 19
  end
  reporter.join
end

command, servers, queue, *rest = ARGV
numbers = rest.map { |text| Integer(text) }
client = Tidewater::Client.new(servers, token: ENV.fetch('TIDEWATER_TOKEN', nil),
                                        ca_file: ENV.fetch('TIDEWATER_TLS_CA', nil))
if command == 'work'
  slots, lease_ms, grace_ms = numbers
  client.work({ t: method(:handle) }, queue:, slots:, lease: lease_ms / 1000.0, grace: grace_ms / 1000.0)
        .run_until_signalled
else
  produce(client, queue, *numbers)
end
client.close

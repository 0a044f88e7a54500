# frozen_string_literal: true

# ruby load.rb HTTP_SERVERS JOBS PAYLOAD_BYTES
#
# Times the Ruby client as it enqueues jobs and then works them off, and checks that each ran once, intact.
# The first of the two rounds warms up.

require 'tidewater'

UNANSWERED = 4000
SLOTS = 256
JOBS = Integer(ARGV[1])
PAYLOAD = SecureRandom.alphanumeric(Integer(ARGV[2]))

def enqueue(client, queue)
  unanswered = []
  JOBS.times do |number|
    unanswered << client.submit('load', PAYLOAD, id: number.to_s, queue:)
    unanswered.shift.receipt if unanswered.size == UNANSWERED
  end
  unanswered.each(&:receipt)
end

def work(client, queue)
  ran = Queue.new
  worker = client.work(queue:, slots: SLOTS) { |job| ran << (job.payload == PAYLOAD ? Integer(job.id) : -1) }
  runs = Array.new(JOBS) { ran.pop }
  worker.close
  abort 'some jobs did not run once, intact' unless ran.empty? && runs.sort == [*0...JOBS]
end

def clocks = [Process::CLOCK_MONOTONIC, Process::CLOCK_PROCESS_CPUTIME_ID].map { |clock| Process.clock_gettime(clock) }

client = Tidewater::Client.new(ARGV[0])
%w[warm timed].each do |name|
  queue = "#{name}-#{SecureRandom.hex(8)}"
  %i[enqueue work].each do |step|
    before = clocks
    send(step, client, queue)
    seconds, cpu = clocks.zip(before).map { |now, start| now - start }
    puts "#{name} #{step}: #{(JOBS / seconds).round} jobs/s, #{(1e6 * cpu / JOBS).round} us of the client's CPU a job"
  end
end
client.close

# frozen_string_literal: true

# The Ruby client's part in HttpWorkerCloseTest.

require_relative 'support'

client = Tidewater::Client.new(ARGV.first)
ran = Queue.new
client.work(queue: 'busy', slots: 1) { |job| ran << job }
idle = client.work(queue: 'idle') { nil }
# The second job starts after the first one's outcome was handed in.
2.times { ran.pop }
idle.close
say 'closed idle'
exit!(0)

# frozen_string_literal: true

# The application of ActiveJobTest. It enqueues the jobs of one case, and then works until SIGTERM.

require_relative 'support'
require 'active_job/queue_adapters/tidewater_adapter'

SCENARIO, SERVERS, QUEUE = ARGV
ActiveJob::Base.logger = Logger.new(nil)
CLIENT = Tidewater::Client.new(SERVERS)
ActiveJob::Base.queue_adapter = ActiveJob::QueueAdapters::TidewaterAdapter.new(CLIENT)

# Does what its first argument says.
class SampleJob < ActiveJob::Base
  Moved = Class.new(StandardError)

  queue_as QUEUE
  retry_on IOError, wait: 0, attempts: 3
  retry_on Moved, wait: 3600, queue: "#{QUEUE}-other", priority: 5
  discard_on KeyError

  def perform(verb, failures: 0)
    say 'run', verb, executions
    case verb
    when 'flaky' then raise IOError, 'the line is down' if executions <= failures
    when 'discard' then raise KeyError
    when 'unhandled' then raise 'nothing handles this'
    when 'nested' then InnerJob.perform_now
    when 'move' then raise Moved
    when 'resume' then resume(failures)
    when 'crash' then crash
    end
  end

  # As a job that works in slices does, it counts no execution.
  def resume(times)
    self.executions = 1
    self.arguments = ['resume', Hash.ruby2_keywords_hash({ failures: times - 1 })]
    retry_job if times.positive?
  end

  def crash
    retry_job(wait: 3600)
    exit!(1) if SCENARIO == 'crash'
  end
end

# Gives up at once, with an error that SampleJob does not handle.
class InnerJob < ActiveJob::Base
  retry_on RangeError, attempts: 1

  def perform = raise(RangeError)
end

def payload_of(...) = JSON.generate(SampleJob.new(...).serialize)

case SCENARIO
when 'own-id' then SampleJob.new('move').tap { |job| job.job_id = 'own' }.enqueue
when 'tenant' then CLIENT.enqueue('SampleJob', payload_of('move'), queue: QUEUE, tenant: 'ann')
when 'part'
  CLIENT.batch('SampleJob', payload_of('final'), queue: QUEUE) do |batch|
    batch.add('SampleJob', payload_of('flaky', failures: 2), queue: QUEUE)
  end
when 'ordered'
  [payload_of('flaky', failures: 2), payload_of('next')].each do |payload|
    CLIENT.enqueue('SampleJob', payload, queue: QUEUE, order_key: 'k')
  end
when 'ordered-by-hand'
  # The retry writes the same arguments in another form, without the unused key.
  by_hand = SampleJob.new('flaky', failures: 2).serialize
  by_hand['arguments'].last['_aj_ruby2_keywords'] = %w[unused failures]
  [JSON.generate(by_hand), payload_of('next')].each do |payload|
    CLIENT.enqueue('SampleJob', payload, queue: QUEUE, order_key: 'k')
  end
when 'reloads'
  # As under `rails runner`, where a job's thread reloads the code once a file has changed.
  ActiveSupport::Dependencies.interlock.start_running
  ActiveJob::Callbacks.singleton_class.set_callback(:execute, :before) do
    ActiveSupport::Dependencies.interlock.unloading { nil }
  end
  SampleJob.perform_later('reloaded')
when 'recovers' then SampleJob.perform_later('flaky', failures: 2)
when 'gives-up' then SampleJob.perform_later('flaky', failures: 100)
when 'resume' then SampleJob.perform_later('resume', failures: 3)
when 'twice' then SampleJob.new('twice').then { |job| 2.times { job.enqueue } }
when 'discard', 'unhandled', 'nested', 'move', 'crash' then SampleJob.perform_later(SCENARIO)
when 'queues' then [QUEUE, "#{QUEUE}-other"].each { |queue| SampleJob.set(queue:).perform_later(queue) }
when 'options'
  [-10, nil, 0, 10].each do |priority|
    say 'id', SampleJob.set(wait: 3600, priority:).perform_later('later').provider_job_id
  end
end
ActiveJob::Base.queue_adapter.work(QUEUE, "#{QUEUE}-other", lease: SCENARIO == 'crash' ? 3 : 600)

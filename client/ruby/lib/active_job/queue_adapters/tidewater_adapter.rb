# frozen_string_literal: true

require 'active_job'
require 'active_support/dependencies'
require 'digest'
require_relative '../../tidewater'

module ActiveJob
  module QueueAdapters
    # Keeps Active Job's jobs in Tidewater, and runs them. A job's class is its type.
    class TidewaterAdapter < (const_defined?(:AbstractAdapter) ? AbstractAdapter : Object)
      require_relative 'tidewater_adapter/execution'

      def initialize(client)
        super()
        @client = client
        # By the very string that a running job has as its `provider_job_id`, as others may have an equal one.
        @executions = ObjectSpace::WeakMap.new
      end

      def enqueue(job) = enqueue_at(job, nil)

      def enqueue_at(job, timestamp)
        execution = job.provider_job_id && @executions[job.provider_job_id]
        payload = JSON.generate(job.serialize)
        job.provider_job_id =
          execution ? execution.save_retry(payload, timestamp, priority_of(job)) : save(job, payload, timestamp)
      end

      # Runs the jobs of these queues until SIGTERM or SIGINT. Each queue gets a worker with these options.
      def work(*queues, **options)
        queues = [Base.new.queue_name] if queues.empty?
        workers = queues.map { |queue| @client.work(queue:, **options) { |job| perform(job) } }
        letting_code_reload { Tidewater::Worker.run_until_signalled(workers) }
        nil
      end

      private

      def save(job, payload, due_at)
        @client.enqueue(job.class.name, payload,
                        id: id_of(job), queue: job.queue_name, due_at:, priority: priority_of(job)).id
      end

      def perform(job) = (@executions[job.id] = Execution.new(@client, job)).perform

      # `rails runner` holds a share of the lock for which a job's thread waits when it reloads the code.
      def letting_code_reload
        interlock = ActiveSupport::Dependencies.interlock
        shares = interlock.raw_state { |threads| threads.dig(Thread.current, :sharing) } || 0
        shares.times { interlock.done_running }
        yield
      ensure
        shares&.times { interlock.start_running }
      end

      # A job that has been enqueued before would be dropped as a duplicate under the same ID.
      def id_of(job)
        return job.job_id unless job.provider_job_id

        "#{job.job_id}/#{job.executions}-#{Digest::SHA256.hexdigest(job.provider_job_id.to_s)[0, 12]}"
      end

      # As in Rails' own backend, a smaller number goes first.
      def priority_of(job)
        return job.priority unless job.priority.is_a?(Numeric)

        { -1 => :high, 0 => :normal, 1 => :low }[job.priority <=> 0]
      end
    end
  end
end

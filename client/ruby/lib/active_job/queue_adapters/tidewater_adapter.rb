# frozen_string_literal: true

require 'active_job'
require 'digest'
require_relative '../../tidewater'

module ActiveJob
  module QueueAdapters
    # Keeps Active Job's jobs in Tidewater, and runs them. A job's class is its type.
    class TidewaterAdapter < (const_defined?(:AbstractAdapter) ? AbstractAdapter : Object)
      # This event alone tells an error whose `retry_on` attempts are used up from one that nothing handles.
      ActiveSupport::Notifications.subscribe('retry_stopped.active_job') do |*, payload|
        Thread.current[:tidewater_retry_stopped] = payload
      end

      def initialize(client)
        super()
        @client = client
      end

      def enqueue(job) = enqueue_at(job, nil)

      def enqueue_at(job, timestamp)
        receipt = @client.enqueue(job.class.name, JSON.generate(job.serialize),
                                  id: id_of(job), queue: job.queue_name, due_at: timestamp, priority: priority_of(job))
        job.provider_job_id = receipt.id
      end

      # Runs the jobs of these queues until SIGTERM or SIGINT. Each queue gets a worker with these options.
      def work(*queues, **options)
        queues = [Base.new.queue_name] if queues.empty?
        workers = queues.map { |queue| @client.work(queue:, **options) { |job| perform(job) } }
        Tidewater::Worker.run_until_signalled(workers)
        nil
      end

      private

      def perform(job)
        data = JSON.parse(job.payload)
        Base.execute(data.merge('provider_job_id' => job.id))
      rescue Exception => e # rubocop:disable Lint/RescueException -- `retry_on` may name any class.
        raise unless gave_up?(data, e)

        raise Tidewater::JobFailure.permanent(["#{e.class}: #{e.message}", *e.backtrace].map(&:b).join("\n"))
      end

      # The event may be that of another job, which this one ran with `perform_now`.
      def gave_up?(data, error)
        event = Thread.current[:tidewater_retry_stopped]
        event && error.equal?(event[:error]) && event[:job].job_id == data['job_id']
      end

      # A retry is enqueued while its job still runs, so under that job's ID it would be dropped as a duplicate.
      # Its ID derives from that one, so that a job which runs again after a crash does not add a second retry.
      # The count of executions is not enough, as a job that resumes itself may leave it as it is.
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

# frozen_string_literal: true

module ActiveJob
  module QueueAdapters
    class TidewaterAdapter
      # One run of a Tidewater job under Active Job. It saves the run's retry, so that this keeps what the job had.
      class Execution
        # This event alone tells an error whose `retry_on` attempts are used up from one that nothing handles.
        ActiveSupport::Notifications.subscribe('retry_stopped.active_job') do |*, payload|
          Thread.current[:tidewater_retry_stopped] = payload
        end

        def initialize(client, job)
          @client = client
          @job = job
          @data = JSON.parse(job.payload)
        end

        def perform
          Base.execute(@data.merge('provider_job_id' => @job.id, **counts))
          raise @failure if @failure
        rescue Exception => e # rubocop:disable Lint/RescueException -- `retry_on` may name any class.
          raise unless gave_up?(e)

          raise Tidewater::JobFailure.permanent(["#{e.class}: #{e.message}", *e.backtrace].map(&:b).join("\n"))
        end

        # Gives the retry's ID.
        def save_retry(payload, due_at, priority)
          data = JSON.parse(payload)
          return fail_until(due_at) if keeps_payload? && same_arguments?(data['arguments'])

          options = @job.batch && !@job.progress ? as_same_part : as_new_job(data, priority)
          @client.enqueue(@job.type, payload, due_at:, tenant: @job.tenant, headers: @job.headers, **options).id
        end

        private

        # Its order key or its batch waits for this very job, which cannot be given another payload.
        def keeps_payload? = @job.order_key || (@job.batch && @job.progress)

        # A retry writes its arguments anew, so equal ones may differ in form, such as in a time's zone.
        def same_arguments?(written)
          written == @data['arguments'] || rewritten(written) == rewritten(@data['arguments'])
        rescue DeserializationError
          false
        end

        def rewritten(arguments) = Arguments.serialize(Arguments.deserialize(arguments))

        # Such a payload cannot count the executions, so the attempts do. Each `retry_on` then goes by their sum.
        def counts
          return {} unless keeps_payload? && @job.attempt > 1

          { 'executions' => @data['executions'].to_i + @job.attempt - 1, 'exception_executions' => nil }
        end

        def fail_until(due_at)
          @failure = Tidewater::JobFailure.retry_in(due_at ? due_at.to_f - Time.now.to_f : 0, 'Active Job retries it')
          @job.id
        end

        # A part that was completed would count as done, so it runs again with the retry's payload.
        def as_same_part
          { batch: @job.batch, part: @job.part, if_running: :run_again, queue: @job.queue, priority: @job.priority }
        end

        # The ID derives from this job, so that one which runs again after a crash does not add a second retry.
        # Only its key and payload tell it from an earlier job with its ID, whose retry may still wait.
        def as_new_job(data, priority)
          digest = Digest::SHA256.hexdigest([@job.key, @job.payload].map(&:b).join(' '))
          {
            id: "#{data['job_id']}/#{data['executions']}-#{digest[0, 12]}", order_key: @job.order_key,
            queue: data['queue_name'] == @data['queue_name'] ? @job.queue : data['queue_name'],
            priority: data['priority'] == @data['priority'] ? @job.priority : priority
          }
        end

        # The event may be that of another job, which this one ran with `perform_now`.
        def gave_up?(error)
          event = Thread.current[:tidewater_retry_stopped]
          event && error.equal?(event[:error]) && event[:job].job_id == @data['job_id']
        end
      end
      private_constant :Execution
    end
  end
end

# frozen_string_literal: true

module Tidewater
  # A client of one cluster. One is enough for a process: threads may share it, and it works on after a fork.
  class Client
    # Of a whole request. nginx allows this much, and a link that carries the largest job in time carries a batch.
    BATCH_BYTES_MAX = (1 << 20) - 16

    # What belongs to one process. A child has none of its parent's threads, and must not use its connections.
    Parts = Struct.new(:pid, :nodes, :jobs, :outcomes, :workers)
    private_constant :BATCH_BYTES_MAX, :Parts

    # `servers` are the HTTP addresses of several nodes, in an array or separated by commas.
    # With `ca_file`, the authority that signed their certificates, nothing is sent in clear.
    def initialize(servers, token: nil, ca_file: nil, timeout: 60, on_warning: ->(text) { warn "tidewater: #{text}" })
      @timeout = Float(timeout)
      raise NotDone.new('invalid', "timeout must be above 0, got #{timeout}") unless @timeout.positive?

      @access = [Array(servers).flat_map { |list| list.split(',') }.map(&:strip), token, ca_file]
      @on_warning = on_warning
      @lock = Mutex.new
      @parts = new_parts
    end

    # Returns once the job is saved, or raises {NotDone} or {Unknown}. Times are in seconds.
    def enqueue(type, payload = '', **options) = submit(type, payload, **options).receipt

    # Starts an enqueue, and returns at once. Jobs that are under way together share requests.
    def submit(type, payload = '', id: nil, **options)
      # The ID is chosen here so that every resend has the same one. A part's is made from its number.
      id ||= SecureRandom.uuid unless options[:batch]
      submit_form(Forms.job(type, payload, id:, **options))
    rescue JSON::GeneratorError, EncodingError => e
      raise NotDone.new('invalid', "a job's names and headers must be UTF-8: #{e.message}", id)
    end

    # Saves a batch's final job, and gives the writer of its parts. Without `parts`, the writer counts them.
    # A block is given the writer, which is finished unless the block raises.
    def batch(type, payload = '', parts: nil, **options)
      writer = BatchWriter.new(self, enqueue(type, payload, parts: parts || :open, **options), method(:submit_form))
      return writer unless block_given?

      yield writer
      writer.finish
    end

    # Starts a worker, with a hash of a handler for each type, or a block for every type.
    def work(handlers = nil, **options, &handler)
      raise ArgumentError, 'give either a hash of handlers, in braces, or a block' if handlers.nil? == handler.nil?

      own = parts
      @lock.synchronize do
        raise NotDone.new('closed', 'the client is closed') if @closed

        Worker.new(own.nodes, own.outcomes, method(:warn_of), handlers || handler, **options)
              .tap { |worker| own.workers << worker }
      end
    end

    # Closes the workers, and waits for the results of all enqueues.
    def close
      own = parts
      @lock.synchronize { @closed = true }
      own.workers.each(&:stop).each(&:close)
      [own.jobs, own.outcomes, own.nodes].each(&:close)
      nil
    end

    # Leaves out the token.
    def inspect = "#<#{self.class} #{@access.first.join(',')}>"

    private

    def submit_form(form) = Submission.new(form[:id]) { |done| parts.jobs.add(form, &done) }

    def parts = @lock.synchronize { @parts.pid == Process.pid ? @parts : @parts = new_parts }

    def new_parts
      nodes = Nodes.new(*@access)
      jobs = Batcher.new(nodes, 'jobs', timeout: @timeout, bytes_max: BATCH_BYTES_MAX, fence: Fence.new)
      Parts.new(Process.pid, nodes, jobs, Outcomes.new(nodes, @timeout), [])
    end

    # A listener's failure must not end the thread that renews leases.
    def warn_of(text)
      @on_warning.call(text)
    rescue StandardError => e
      warn "tidewater: #{text} (on_warning raised #{e.class})"
    end
  end
end

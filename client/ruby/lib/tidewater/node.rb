# frozen_string_literal: true

module Tidewater
  # The connections to one node, or to a proxy.
  class Node
    PROBE_TIMEOUT = 1
    CONNECT_TIMEOUT = 2
    # A node answers everything but a poll within 15 s, and a poll's wait is as long.
    REPLY_TIMEOUT = 30
    # How often an open request's caller looks up from it.
    TICK = 0.1
    # A burst must not leave a client with many of a node's connections.
    IDLE_MAX = 16
    # A node closes a connection that has been idle for five minutes.
    KEEP_ALIVE = 240

    def initialize(server, token, trust)
      scheme = trust ? 'https' : 'http'
      @uri = URI(server.include?('://') ? server : "#{scheme}://#{server}")
      raise URI::InvalidURIError unless @uri.is_a?(URI::HTTP) && !@uri.host.to_s.empty?
      raise NotDone.new('invalid', "ca_file is given, so #{self} must be reached by https") if trust && !secure?

      @trust = trust
      @headers = { 'Content-Type' => 'application/json', 'Authorization' => ("Bearer #{token}" if token) }.compact
      @idle = []
      @lock = Mutex.new
    rescue URI::InvalidURIError
      raise NotDone.new('invalid', "#{server.inspect} is not an HTTP address")
    end

    def to_s = "#{@uri.host}:#{@uri.port}"

    # Leaves out the token.
    alias inspect to_s

    # Makes one try, and yields now and then while it is open. It raises NotDone only if nothing was sent.
    def post(path, body, headers, deadline:, probe_every:, &waiting)
      request = Net::HTTP::Post.new(under_root(path), @headers.merge(headers))
      request.body = body
      http = connection((deadline - Clock.now).clamp(TICK, CONNECT_TIMEOUT))
      # Net::HTTP cannot go on with a request after a timeout, so this thread watches while another waits.
      exchange = Thread.new do
        exchange(http, request, REPLY_TIMEOUT)
      rescue StandardError => e
        # Under `Thread.abort_on_exception`, an error that ended this thread would end the process.
        e
      end
      await(exchange, [deadline, Clock.now + REPLY_TIMEOUT].min, probe_every, &waiting)
    rescue StandardError => e
      # What broke this connection may have broken the idle ones unseen, and each would cost a try.
      close
      raise http ? Unknown.new('unavailable', "#{self}: #{e.message}") : NotDone.new('unreachable', "#{self}: #{e}")
    ensure
      exchange&.kill
    end

    def answers? = ask(Net::HTTP::Get.new(under_root('/healthz'), @headers))

    # Asks the poll with these headers to reply now. Hanging up instead could lose jobs that are on their way.
    def end_poll(headers) = ask(Net::HTTP::Post.new(under_root('/v1/leases/end'), @headers.merge(headers)))

    def close
      @lock.synchronize { @idle.slice!(0..) }.each(&:finish)
    end

    private

    def secure? = @uri.is_a?(URI::HTTPS)

    # A proxy may serve the cluster under a path.
    def under_root(path) = @uri.path.chomp('/') + path

    # A busy node still answers a probe, and a resend would only add to its load.
    def await(exchange, deadline, probe_every)
      heard_at = Clock.now
      until exchange.join(TICK)
        raise IOError, 'no answer in time' if Clock.now >= deadline

        yield if block_given?
        next if Clock.now < heard_at + probe_every
        raise IOError, 'no answer, even to a probe' if !answers? && exchange.alive?

        heard_at = Clock.now
      end
      exchange.value.tap { |result| raise result if result.is_a?(StandardError) }
    end

    def ask(request)
      exchange(connection(PROBE_TIMEOUT), request, PROBE_TIMEOUT)
      true
    rescue StandardError
      false
    end

    def connection(timeout)
      @lock.synchronize { @idle.pop } ||
        Net::HTTP.start(@uri.hostname, @uri.port, nil, use_ssl: secure?, cert_store: @trust&.store, max_retries: 0,
                                                       open_timeout: timeout, keep_alive_timeout: KEEP_ALIVE)
    end

    def exchange(http, request, timeout)
      http.read_timeout = http.write_timeout = timeout
      response = http.request(request)
    ensure
      http.finish unless response && @lock.synchronize { @idle.size < IDLE_MAX && @idle.push(http) }
    end
  end
end

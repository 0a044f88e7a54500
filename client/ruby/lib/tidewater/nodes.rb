# frozen_string_literal: true

module Tidewater
  # Sends each request to one node, and turns to the next node when that one fails.
  class Nodes
    PROBE_EVERY = 1
    POLL_PROBE_EVERY = 5

    def initialize(servers, token, ca_file)
      raise NotDone.new('invalid', 'servers must name a node') if servers.empty?
      raise NotDone.new('invalid', 'token must be printable ASCII') if token&.b&.match?(/[^ -~]/)

      trust = AuthorityFile.new(ca_file) if ca_file
      @nodes = servers.map { |server| Node.new(server, token, trust) }
      @turn = rand(@nodes.size)
    end

    # Makes one try, and gives a result for each item. It yields any response, for its headers.
    def post_batch(field, items, headers, deadline)
      with_node do |node|
        body = "{\"#{field}\":[#{items.join(',')}]}"
        response = node.post("/v1/#{field}", body, headers, deadline:, probe_every: PROBE_EVERY)
        yield response
        results = list_in(response, 'results', node)
        raise Unknown.new('unavailable', "#{node}: the reply lacks a result") unless results.size == items.size

        results
      end
    end

    # Makes one poll, which ends early once the block is true. It gives the jobs, and when their leases began.
    def poll(demand, &stopping)
      with_node do |node, turn|
        sent_at = Clock.now
        headers = { 'Tidewater-Poll' => SecureRandom.uuid, 'Tidewater-Queues' => Suspects.queue_count.to_s }
        response = node.post('/v1/leases', JSON.generate(demand), headers,
                             deadline: Float::INFINITY, probe_every: POLL_PROBE_EVERY) do
          # It asks again and again, as the request may overtake the poll, or be given to another node.
          node.end_poll(headers) if stopping.call
        end
        move_on(turn) if response['Tidewater-Partial'] && !stopping.call
        [list_in(response, 'jobs', node), [sent_at + (response['Tidewater-Waited'].to_i / 1000.0), Clock.now].min]
      end
    end

    def close = @nodes.each(&:close)

    private

    def with_node
      turn = @turn
      yield @nodes[turn % @nodes.size], turn
    rescue Error => e
      leave(turn) if e.transient?
      raise
    end

    def leave(turn, steps = 1)
      @turn = turn + steps if @turn == turn
    end

    # Leaves a node that works only for one that answers.
    def move_on(turn)
      steps = (1...@nodes.size).find { |step| @nodes[(turn + step) % @nodes.size].answers? }
      leave(turn, steps) if steps
    end

    def list_in(response, field, node)
      status = response.code.to_i
      reply = parse(response.body)
      raise Unknown.new('unavailable', "#{node}: #{reply.dig('error', 'message')}") if status == 503 && error?(reply)
      return reply[field] if reply[field].is_a?(Array) && reply[field].all?(Hash)
      raise refusal(status, *reply['error'].values_at('code', 'message')) if error?(reply)
      raise NotDone.new('too_large', "#{node}: a proxy refused the request with status 413") if status == 413

      raise Unknown.new('unavailable', "#{node}: a reply with status #{status} is not a node's")
    end

    def error?(reply) = reply['error'].is_a?(Hash) && reply['error']['code'].is_a?(String)

    def refusal(status, code, message) = (status == 408 || status >= 500 ? Unknown : NotDone).new(code, message)

    def parse(body)
      reply = JSON.parse(body.to_s)
      reply.is_a?(Hash) ? reply : {}
    rescue JSON::ParserError
      {}
    end
  end
end

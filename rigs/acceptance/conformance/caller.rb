# frozen_string_literal: true

# The Ruby client's part in ScriptedInterfacesTest. DriverCalls describes the lines.

require_relative 'support'

CLIENT = Tidewater::Client.new(ARGV.first)
SHOWN = %i[id queue type tenant priority headers attempt order_key sequence payload].freeze

def enqueue(type:, payload: '', delay_ms: nil, expires_in_ms: nil, **options)
  times = { delay: delay_ms, expires_in: expires_in_ms }.compact.transform_values { |millis| millis / 1000r }
  CLIENT.enqueue(type, payload, **options, **times).status
end

def work(form, running)
  started = Queue.new
  outcome = Queue.new
  handler = lambda do |job|
    started << job
    act(job, outcome.pop)
  end
  options = { queue: form[:queue], name: form[:worker], slots: 1, lease: form[:lease_ms] / 1000r, grace: 3600 }
  worker = form[:types] ? CLIENT.work({ form[:types].first => handler }, **options) : CLIENT.work(**options, &handler)
  first = Thread.new { started.pop }
  first.join(form[:wait_ms] / 1000.0)
  worker.stop
  Thread.new { started.close if worker.close }
  return [] unless (job = first.value)

  lease = "worker #{worker.object_id}"
  running[lease] = [worker, outcome]
  [{ **SHOWN.to_h { |name| [name, job.public_send(name)] }.compact, lease:, lease_ms: form[:lease_ms] }]
end

def act(job, form)
  case form
  in { action: 'release' } then raise Tidewater::JobFailure.snooze(form.fetch(:retry_in_ms, 0) / 1000r)
  in { permanent: true } then raise Tidewater::JobFailure.permanent(form[:error])
  in { retry_in_ms: } then raise Tidewater::JobFailure.retry_in(retry_in_ms / 1000r, form[:error])
  in { error: } then raise error
  in { result: } then job.result = result
  else nil
  end
end

def call(verb, form, running)
  case verb
  when 'enqueue' then enqueue(**form)
  when 'work' then work(form, running)
  else
    worker, outcome = running.fetch(form[:lease])
    outcome << form
    worker.join
    nil
  end
rescue Tidewater::Error => e
  e.is_a?(Tidewater::Unknown) ? 'Unknown' : e.code
end

running = {}
$stdin.each_line do |line|
  number, verb, form = JSON.parse(line, symbolize_names: true)
  Thread.new { say JSON.generate([number, call(verb, form, running)]) }
end

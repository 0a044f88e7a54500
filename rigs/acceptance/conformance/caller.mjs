// The Node.js client's part in ScriptedInterfacesTest. DriverCalls describes the lines.
import { createInterface } from 'node:readline';
import { JobFailure, NotDone, Tidewater, Unknown } from '@tidewater/client';

const client = new Tidewater(process.argv[2]);
const selection = ({ queue, type, tenant, from_ms = 0, to_ms }) => ({
  queue,
  type,
  tenant,
  since: new Date(from_ms),
  before: new Date(to_ms),
});
const verbs = {
  enqueue: async ({ delay_ms, expires_in_ms, if_running, order_key, ...job }) =>
    (await client.enqueue({ ...job, delayMs: delay_ms, expiresInMs: expires_in_ms, ifRunning: if_running, orderKey: order_key })).status,
  look: ({ id, queue, order_key, wait_ms }) => client.lookUp(id, { queue, orderKey: order_key, waitMs: wait_ms }),
  cancel: async ({ id, queue, key, order_key }) => Number(await client.cancel(id, { queue, key, orderKey: order_key })),
  purge: (form) => client.purge(selection(form)),
  delete: (form) => client.deleteDead(selection(form)),
  work,
  end: (form) => endings.get(form.lease)(form),
};
const endings = new Map();

function work({ queue, types, wait_ms, lease_ms, worker: name }) {
  return new Promise((answer, fail) => {
    const handler = async (job) => {
      const closed = worker.close();
      const lease = `worker ${endings.size}`;
      answer([{ ...pick(job), payload: job.text, order_key: job.orderKey, lease, lease_ms }]);
      const outcome = await new Promise((end) => {
        endings.set(lease, (form) => {
          end(form);
          return closed;
        });
      });
      act(job, outcome);
    };
    const worker = client.work(types ? { [types[0]]: handler } : handler, { queue, name, slots: 1, leaseMs: lease_ms, graceMs: 3_600_000 });
    setTimeout(() => worker.close().then(() => answer([]), fail), wait_ms);
  });
}

const pick = ({ id, queue, type, tenant, priority, headers, attempt, sequence }) => ({
  id,
  queue,
  type,
  tenant,
  priority,
  headers,
  attempt,
  sequence,
});

function act(job, { action, result, error, permanent, retry_in_ms }) {
  if (action === 'release') throw JobFailure.snooze(retry_in_ms ?? 0);
  if (permanent) throw JobFailure.permanent(error);
  if (action === 'fail') throw retry_in_ms === undefined ? new Error(error) : JobFailure.retryIn(retry_in_ms, error);
  if (result) job.setResult(result);
}

function wordFor(error) {
  if (error instanceof Unknown) return 'Unknown';
  if (error instanceof NotDone) return error.code;
  throw error;
}

for await (const line of createInterface({ input: process.stdin })) {
  const [number, verb, form] = JSON.parse(line);
  verbs[verb](form)
    .catch(wordFor)
    .then((result) => console.log(JSON.stringify([number, result])));
}

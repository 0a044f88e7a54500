// The Node.js client's part in ScriptedInterfacesTest. DriverCalls describes the lines.
import { createInterface } from 'node:readline';
import { NotDone, Tidewater, Unknown } from '@tidewater/client';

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
};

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

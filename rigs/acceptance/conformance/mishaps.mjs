// The Node.js client's part in HttpMishapsTest, which describes the cases.
import { text } from 'node:stream/consumers';
import { JobFailure, Tidewater } from '@tidewater/client';

const [name, servers, queue] = process.argv.slice(2);
const client = new Tidewater(servers, { timeoutMs: ['timeout', 'impatient'].includes(name) ? 500 : 60_000 });

async function tell(call) {
  try {
    console.log('result', String(await call()));
  } catch (error) {
    console.log('result', error.name);
  }
}

function failOddly(job) {
  throw job.id === 'object' ? JobFailure.permanent(new Error('no text')) : JobFailure.snooze(Number(job.id));
}

const cases = {
  async timeout() {
    await tell(() => client.enqueue({ type: 't', queue }));
    await tell(() => client.purge({ queue }));
  },
  async nulls() {
    const scope = { queue: null, orderKey: null };
    await client.enqueue({ type: 't', id: queue, delayMs: 3_600_000, ...scope });
    await tell(() => client.cancel(queue, { queue: '' }));
    await tell(() => client.cancel(queue, { key: null, ...scope }));
  },
  async closed() {
    const closed = client.close();
    await tell(() => client.work(console.log, { queue }));
    await closed;
    await tell(() => client.cancel('j', { queue }));
  },
  async failures() {
    client.work(failOddly, { queue, slots: 1, graceMs: Infinity });
    await text(process.stdin);
  },
  async restart() {
    await Promise.all(Array.from({ length: 40 }, () => client.purge({ queue })));
    await tell(() => 'idle');
    await text(process.stdin);
    await tell(async () => (await client.enqueue({ type: 't', queue })).status);
  },
  async burst() {
    const job = { type: 't', queue, payload: 'x'.repeat(1000), delayMs: 3_600_000 };
    await Promise.all(Array.from({ length: 2000 }, () => client.enqueue(job)));
    await tell(() => client.purge({ queue }));
  },
  cancel: () => tell(() => client.cancel('j', { queue })),
  async twins() {
    for (const id of ['a', '.', '/a', 'b/../a', '=.']) await client.enqueue({ type: 't', queue, id });
    for (const id of ['/a', 'b/../a', '=.', 'a', '.']) await tell(() => client.cancel(id, { queue }));
  },
  async results() {
    client.work((job) => job.setResult('x'.repeat(60_000)), { queue });
    await text(process.stdin);
  },
  async modest() {
    client.work((job) => job.setResult('x'.repeat(1000)), { queue });
    await text(process.stdin);
  },
  async impatient() {
    client.work(() => {}, { queue });
    await text(process.stdin);
  },
  async stuck() {
    void tell(() => client.enqueue({ type: 't', queue, id: 'stuck' }));
    await new Promise((resolve) => setTimeout(resolve, 200));
    await client.enqueue({ type: 't', queue });
  },
  'passed-whole': () => cases.passed({ id: '~0a39c022~message-42~first' }),
  async passed(names = { id: 'first', orderKey: 'message-42' }) {
    const first = client.enqueue({ type: 't', queue, ...names });
    await new Promise((resolve) => setTimeout(resolve, 200));
    const second = client.enqueue({ type: 't', queue, id: 'second', orderKey: 'message-42' });
    await Promise.all([first, second, client.enqueue({ type: 't', queue, id: 'other' })]);
  },
  async crowded() {
    const stuck = Array.from({ length: 1500 }, (_, i) => client.enqueue({ type: 't', queue, id: `stuck${i}`, orderKey: `key${i}` }));
    const tied = client.enqueue({ type: 't', queue, id: 'tied', orderKey: 'key900' });
    await Promise.all([...stuck, tied, client.enqueue({ type: 't', queue, id: 'other' })]);
  },
  async listener() {
    process.on('uncaughtException', console.error);
    client.work(() => new Promise(() => {}), { queue, onWarning: () => JSON.parse('') });
    await text(process.stdin);
  },
};
await cases[name]();
await client.close();

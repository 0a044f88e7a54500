// The Node.js client's part in the conformance tests. Conformance.java describes the commands.
import { once } from 'node:events';
import { readFileSync } from 'node:fs';
import { setTimeout as sleep } from 'node:timers/promises';
import { JobFailure, Tidewater } from '@tidewater/client';

const [command, servers, queue, ...numbers] = process.argv.slice(2);
const [first, second, third] = numbers.map(Number);
const { TIDEWATER_TOKEN: token, TIDEWATER_TLS_CA: authority, REREADS_CA: rereads } = process.env;
const trust = rereads ? { caFile: authority } : { ca: authority && readFileSync(authority) };
const client = new Tidewater(servers, { token, ...trust });
const say = console.log;

const block = (ms) => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, Number(ms));

function* lazy() {}

async function handle(job) {
  say('start', job.id, job.attempt);
  const [verb, ms] = job.text.split(' ');
  if (verb === 'sleep') await sleep(Number(ms), undefined, { signal: job.signal });
  else if (verb === 'watch') await once(job.signal, 'abort').then(() => say('gave-up', job.id));
  else if (verb === 'blind') await sleep(Number(ms));
  else if (verb === 'block') block(ms);
  else if (verb === 'block-later') await sleep(200).then(() => block(ms));
  else if (verb === 'await') for (let left = Number(ms); left > 0; left--) await null;
  else if (verb === 'order') say('order', job.orderKey, job.sequence);
  else if (verb === 'crash') process.kill(process.pid, 'SIGKILL');
  else if (verb === 'permanent') throw JobFailure.permanent('no such user');
  else if (verb === 'throw' && job.attempt === 1) throw new Error('boom');
  else if (verb === 'snooze') throw JobFailure.snooze(Number(ms));
  else if (verb !== 'throw') say('bytes', job.id, job.payload.toString('hex'));
}

if (command === 'work') {
  const worker = client.work({ t: handle, lazy }, { queue, slots: first, leaseMs: second, graceMs: third });
  process.on('SIGTERM', () => worker.close());
  await worker.closed;
} else {
  const results = [];
  for (let i = 0; i < first; i++) {
    const job = { queue, type: i === 1 ? '' : 't', payload: Uint8Array.of(255, i) };
    results.push(
      client.enqueue(job).then(
        ({ id }) => say('saved', id, i),
        (error) => say(error.name, error.code, i),
      ),
    );
    if (i % 20 === 19) await sleep(second);
  }
  await Promise.all(results);
}
await client.close();

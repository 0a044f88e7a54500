// node load.mjs HTTP_SERVERS JOBS PAYLOAD_BYTES
// Times the Node.js client as it enqueues jobs and then works them off, and checks that each ran once, intact.
// The first of the two rounds warms up.
import assert from 'node:assert/strict';
import { randomBytes } from 'node:crypto';
import { Tidewater } from '@tidewater/client';

const UNANSWERED = 4000;
const SLOTS = 256;
const [servers, ...numbers] = process.argv.slice(2);
const [jobs, bytes] = numbers.map(Number);
const payload = randomBytes(bytes).toString('base64').slice(0, bytes);
const client = new Tidewater(servers);

async function enqueue(queue) {
  let next = 0;
  const send = async () => {
    while (next < jobs) await client.enqueue({ queue, type: 'load', id: String(next++), payload });
  };
  await Promise.all(Array.from({ length: UNANSWERED }, send));
}

async function work(queue) {
  const runs = new Uint8Array(jobs);
  let started = 0;
  const handle = (job) => {
    if (job.text === payload) runs[Number(job.id)]++;
    if (++started === jobs) worker.close();
  };
  const worker = client.work(handle, { queue, slots: SLOTS });
  await worker.closed;
  assert.equal(runs.filter((count) => count !== 1).length, 0, 'jobs that did not run once, intact');
}

for (const round of ['warm', 'timed']) {
  const queue = `${round}-${Date.now()}`;
  for (const step of [enqueue, work]) {
    const [start, cpu] = [performance.now(), process.cpuUsage()];
    await step(queue);
    const { user, system } = process.cpuUsage(cpu);
    const rate = Math.round((1000 * jobs) / (performance.now() - start));
    console.log(`${round} ${step.name}: ${rate} jobs/s, ${Math.round((user + system) / jobs)} us of the client's CPU a job`);
  }
}
await client.close();

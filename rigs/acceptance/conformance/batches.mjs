// The Node.js client's part in ConformanceBatchesTest, which describes the commands.
import { randomBytes } from 'node:crypto';
import { JobFailure, Tidewater } from '@tidewater/client';

const [command, servers, queue, ...numbers] = process.argv.slice(2);
const [count, waitMs, leaseMs] = numbers.map(Number);
const client = new Tidewater(servers);

async function produce() {
  await client.enqueue({ type: 'edit', id: 'edit', queue, ifRunning: 'run_again', delayMs: 7_200_000, maxDelayMs: 60_000 });
  const batch = await client.batch({ type: 'final', id: 'outer', queue, after: 'finished', partsTimeoutMs: 600_000 });
  for (let i = 0; i < count; i++) await batch.add({ type: 'part', queue, payload: String(i) });
  const inner = await batch.addBatch({ type: 'final', queue, parts: 1 });
  await inner.add({ type: 'part', queue, payload: '0' });
  await inner.finish();
  await batch.finish();
  const broken = await client.batch({ type: 'final', id: 'broken', queue });
  await broken.add({ type: '*', queue });
  await broken.finish().catch((error) => console.log('refused', error.code));
  const holed = await client.batch({ type: 'final', id: 'holed', queue });
  await holed.addBatch({ type: '*', queue }).catch(() => {});
  await holed.finish().catch((error) => console.log('refused', error.code));
  await client.close();
}

function step(job) {
  console.log('step', job.text, job.attempt);
  if (job.text.length < 3) job.thenEnqueue({ type: 'step', queue, payload: `${job.text}+` });
  if (job.text === 'large') job.thenEnqueue({ type: 'next', queue, payload: randomBytes(300_000), delayMs: -1000 });
  if (job.text === 'huge') for (let i = 0; i < 20; i++) job.thenEnqueue({ type: 'next', queue, payload: 'x'.repeat(900_000) });
  if (job.text === 'bad') job.thenEnqueue({ type: '*', queue });
}

function handle(jobs) {
  console.log('call', jobs.length);
  for (const job of jobs) {
    console.log('start', job.id, job.attempt);
    if (job.id === 'dies') job.setFailure(JobFailure.permanent('its own'));
  }
  if (jobs.some((job) => job.id === 'throws')) throw JobFailure.permanent("the call's");
}

const part = (job) => console.log('part', job.part, job.text);
const final = ({ progress }) => console.log('final', progress.parts, progress.completed);
if (command === 'bulk') process.on('SIGTERM', () => client.close());
if (command === 'produce') await produce();
if (command === 'work') await client.work({ part, final, step }, { queue }).closed;
if (command === 'bulk') await client.work({ t: { max: count, waitMs, handle } }, { queue, leaseMs }).closed;

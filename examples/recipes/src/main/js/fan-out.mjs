// Delivers a post to each member, and says when all have it. Run it as: node fan-out.mjs 127.0.0.1:7401 POST
import { Tidewater } from '@tidewater/client';

const tidewater = new Tidewater(process.argv[2]);

/** Stands in for your application. */
const chat = {
  audience: async (_post) => ['ann', 'bo', 'cy'],
  deliver: async (post, member) => console.log(`${post} reached ${member}`),
  deliveredToAll: async (post) => console.log(`${post} reached all`),
};

const jobFor = (type, post, payload = '') => ({ type, payload, queue: 'posts', tenant: post });

function publish(post) {
  return tidewater.enqueue({ ...jobFor('publish', post), id: `publish/${post}` });
}

async function chooseAudience(job) {
  job.thenEnqueue(jobFor('split', job.tenant, JSON.stringify(await chat.audience(job.tenant))));
}

async function split({ tenant: post, text }) {
  const batch = await tidewater.batch({ ...jobFor('finish', post), id: `finish/${post}` });
  for (const member of JSON.parse(text)) await batch.add(jobFor('deliver', post, member));
  await batch.finish();
}

const worker = tidewater.work(
  {
    publish: chooseAudience,
    split,
    deliver: (job) => chat.deliver(job.tenant, job.text),
    finish: (job) => chat.deliveredToAll(job.tenant),
  },
  { queue: 'posts' },
);

process.on('SIGTERM', () => tidewater.close());
await publish(process.argv[3]);
await worker.closed;

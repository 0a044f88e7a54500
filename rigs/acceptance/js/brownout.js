// A brownout with HTTP workers: prints how long healthy types wait, and photographs the dashboard.
//   TIDEWATER_HTTP=http://127.0.0.1:7401 node brownout.js ../../../docs/dashboard.png
import { Agent, request } from 'node:http';
import { setTimeout as sleep } from 'node:timers/promises';
import { base, call, launch } from './support.js';

const RATE = 1500;
const WORKERS = 120;
const SLOW_MS = 900;
const areas = ['search', 'message', 'notify', 'file', 'audit', 'billing', 'channel', 'user'];
const verbs = ['index', 'fanout', 'push', 'thumbnail', 'append', 'unfurl', 'sync'];
const types = Array.from({ length: 4000 }, (_, i) => `${areas[i % 8]}.${verbs[i % 7]}${i < 56 ? '' : `.v${Math.floor(i / 56) + 1}`}`);
const slowTypes = new Set([types[0], types[8], types[16], types[24]]);
let phase = 'before';
const waits = { before: [], during: [] };

// fetch would cost more than the node that it loads.
const agent = new Agent({ keepAlive: true });
const post = (path, body) =>
  new Promise((resolve, reject) => {
    request(`${base}/v1/${path}`, { method: 'POST', agent }, async (response) =>
      resolve(JSON.parse(Buffer.concat(await response.toArray()))),
    )
      .on('error', reject)
      .end(JSON.stringify(body));
  });

async function work(queue) {
  for (;;) {
    for (const job of (await post('leases', { queue })).jobs) {
      if (queue === 'default' && !slowTypes.has(job.type)) waits[phase].push(Date.now() - job.due_at_ms);
      await sleep(phase === 'during' && slowTypes.has(job.type) ? SLOW_MS : 5);
      const failure = job.type === types[5] &&
        Math.random() < 0.01 && { action: 'fail', error: 'card declined: insufficient funds', permanent: true };
      await post('outcomes', { outcomes: [{ lease: job.lease, action: 'complete', ...failure }] });
    }
  }
}

await call('PUT', 'policies/mail/digest.send', { rate_per_s: 20 });
await call('PUT', 'policies/mail/invite.remind', { paused: true });
for (let i = 0; i < WORKERS; i++) work('default');
for (let i = 0; i < 4; i++) work('mail');
const payload = 'x'.repeat(2000);
setInterval(() => {
  const jobs = Array.from({ length: RATE / 50 }, () => ({ type: types[Math.floor(4001 ** Math.random()) - 1], payload }));
  const others = [
    ['mail', 'digest.send', 0.8],
    ['mail', 'invite.remind', 0.2],
    ['exports', 'workspace.export', 0.05],
  ];
  post('jobs', {
    jobs: [...jobs, ...others.filter(([, , chance]) => Math.random() < chance).map(([queue, type]) => ({ queue, type, payload }))],
  });
}, 20);

await sleep(10_000);
waits.before = [];
await sleep(60_000);
phase = 'during';
await sleep(150_000);
for (const [name, list] of Object.entries(waits)) {
  const at = (share) => list.sort((a, b) => a - b)[Math.floor(share * (list.length - 1))];
  console.log(`${name}: ${list.length} healthy jobs waited p50 ${at(0.5)} ms, p99 ${at(0.99)} ms, at most ${at(1)} ms`);
}
// As someone who has been paged does, it opens the page late.
const browser = await launch();
const page = await browser.newPage({ viewport: { width: 1500, height: 1000 }, colorScheme: 'dark' });
await page.goto(base);
await sleep(10_000);
await page.screenshot({ path: process.argv[2], fullPage: true });
await browser.close();
process.exit();

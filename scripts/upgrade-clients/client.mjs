// Enqueues and works until its input ends, and prints what happens for check-upgrades.py.
import { setTimeout as sleep } from 'node:timers/promises';

const [servers, library] = process.argv.slice(2);
const { Tidewater } = await import(library);
const say = (what, number) => console.log(what, String(number), Date.now() / 1000);

const tidewater = new Tidewater(servers);
tidewater.work({ t: async (job) => say('ran', job.text) }, { queue: 'node', slots: 8 });
process.stdin.resume();
for (let number = 0; !process.stdin.readableEnded; number++) {
  await tidewater.enqueue({ type: 't', queue: 'node', id: `node-${number}`, payload: String(number) });
  say('saved', number);
  await sleep(20);
}
await sleep(3000);
process.exit(0);

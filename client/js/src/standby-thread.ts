// The thread of a `Standby`.
import { parentPort, workerData } from 'node:worker_threads';
import { Batcher } from './batcher.js';
import { Nodes } from './nodes.js';
import { patienceFor } from './outcomes.js';
import { BEAT_MS, COVER_END, type Cover, LEASE_END, type Setup, sharedNow } from './standby.js';

const RENEWAL_TIMEOUT_MS = 1000;

const { servers, access, beat, originMs } = workerData as Setup;
const outcomes = new Batcher(new Nodes(servers, access), 'outcomes', RENEWAL_TIMEOUT_MS);
/** Those that await no answer. */
const covers = new Set<Cover>();

async function renew(cover: Cover, now: number): Promise<void> {
  const { lease, extensionMs, times } = cover;
  covers.delete(cover);
  const result = await outcomes
    .send({ lease, action: 'extend', lease_ms: extensionMs }, { patienceMs: patienceFor(extensionMs) })
    .catch(() => undefined);
  if (result?.status === 'ok') times[LEASE_END] = Math.max(times[LEASE_END] ?? 0, now + extensionMs);
  if (result?.status !== 'stale') covers.add(cover);
}

parentPort?.on('message', (added: Cover[]) => {
  for (const cover of added) covers.add(cover);
});

setInterval(() => {
  const now = sharedNow() - originMs;
  const isBlocked = now - (beat[0] ?? 0) > 2 * BEAT_MS;
  for (const cover of covers) {
    const { [LEASE_END]: leaseEnd = 0, [COVER_END]: coverEnd = 0 } = cover.times;
    if (coverEnd < 0) covers.delete(cover);
    else if (isBlocked && now < coverEnd && leaseEnd - now < (2 * cover.extensionMs) / 3) void renew(cover, now);
  }
}, BEAT_MS);

// The history that the cluster keeps, which reaches back to before this page was opened.
import { call } from './api.js';
import { sum } from './trends.js';

export const SAMPLE_MS = 10_000;

/** The cluster averages old samples and drops episodes, which only a whole copy shows. */
const RELOAD_MS = 5 * 60_000;

/** The page's own samples are finer, so they are drawn for this long. */
const OWN_MS = 120_000;

export const past = { samples: [], episodes: [], error: undefined, isLoaded: false, isPartial: false };
let askedAt = -Infinity;
let loadedAt = -Infinity;

export function forgetPast() {
  Object.assign(past, { samples: [], episodes: [], isLoaded: false });
  askedAt = -Infinity;
}

/** Asks for news if some is due, and resolves to whether it did. */
export async function followPast() {
  const now = performance.now();
  if (now - askedAt < SAMPLE_MS / 2) return false;
  askedAt = Infinity;
  const after = now - loadedAt < RELOAD_MS ? (past.samples.at(-1)?.time_ms ?? 0) : 0;
  try {
    const { samples, episodes, partial } = await call('GET', `history?after_ms=${after}`);
    const isReplaced = (old) => episodes.some((each) => isSameType(each, old) && each.began_at_ms <= old.last_seen_at_ms);
    past.samples = [...(after ? past.samples : []), ...samples];
    past.episodes = [...(after ? past.episodes.filter((old) => !isReplaced(old)) : []), ...episodes];
    if (!after) loadedAt = now;
    else if (past.isPartial && !partial) loadedAt = -Infinity;
    Object.assign(past, { error: undefined, isLoaded: true, isPartial: partial });
  } catch ({ message }) {
    past.error = message;
  }
  askedAt = now;
  return true;
}

const isSameType = (a, b) => a.queue === b.queue && a.type === b.type;

/** The cluster's samples, followed by the page's own. */
export function chartPoints(own) {
  const ownFrom = Math.min(own.at(-1)?.time - OWN_MS, past.samples.at(-1)?.time_ms ?? 0);
  const recent = own.filter(({ time }) => time > ownFrom);
  const earlier = past.samples.filter(({ time_ms, partial }) => !partial && time_ms < (recent[0]?.time ?? Infinity));
  return [...earlier.map(pointOf), ...recent];
}

const pointOf = ({ time_ms, span_ms, queues }) => ({
  time: time_ms,
  spanMs: span_ms,
  waiting: sum(queues, 'waiting'),
  delayed: sum(queues, 'delayed'),
  enqueued: sum(queues, 'enqueued_per_s'),
  completed: sum(queues, 'completed_per_s'),
  failed: sum(queues, 'failed_per_s'),
  oldest: Math.max(0, ...queues.map((queue) => queue.oldest_age_ms)),
});

/** A sample that lacks a shard cannot show that a type has recovered. */
export const goesOn = (episode) => episode.last_seen_at_ms >= (past.samples.findLast(({ partial }) => !partial)?.time_ms ?? 0);

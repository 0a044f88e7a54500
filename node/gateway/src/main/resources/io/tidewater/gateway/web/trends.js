// Rates and forecasts, worked out from the samples that this page has seen.
import { HISTORY_MS, Level, TREND_MS } from './level.js';

/** For a first job to end, or a next burst to come. */
const PATIENCE_MS = 150_000;

/** At the quota, each job that finishes makes room for a moment, so refusals come and go. */
const REFUSAL_MS = 60_000;

/** A type with no job left is called failing for so long after its last failure. */
const FAILING_MS = 120_000;

/** With more types behind, each goes by its queue. */
const FORECASTS_MAX = 5000;

/** Such a type gains nothing when the others have drained. */
const HELD = new Set([
  'no_workers',
  'workers_silent',
  'paused',
  'rate_limit',
  'concurrency_limit',
  'tenant_limit',
  'failing',
  'hung',
  'slots_hung',
  'slow_handlers',
  'backed_off',
]);

/** A type is behind once its oldest waiting job is older than the promised second. */
export const isBehind = (type) => type.waiting > 0 && type.oldest_age_ms > 1000;
export const keyOf = ({ queue, type }) => JSON.stringify([queue, type]);
export const storesJobs = (node) => node.disk_room_bytes !== undefined;
export const sum = (items, field) => items.reduce((total, item) => total + (item[field] ?? 0), 0);

const leadersOf = ({ nodes }) =>
  `${nodes.flatMap(({ replicas }) => replicas.filter(({ leading }) => leading).map(({ shard, term }) => [shard, term])).sort()}`;

export class Trends {
  history = [];
  #last;
  #levels = new Map();
  #refusedAt = -Infinity;

  /** Adds rates, `clearsInMs` and `stuck` to each type, `fillsInMs` to each node, and their sums to the whole. */
  add(stats) {
    const time = stats.time_ms;
    // Sums that lack a shard would look like a sudden drain.
    if (stats.missing_shards.length > 0 || time <= this.#last?.time) return;
    const last = this.#last;
    this.#last = { time, leaders: leadersOf(stats), types: new Map(stats.types.map((type) => [keyOf(type), type])) };
    // Counters start again when a shard changes its leader.
    const counts = last?.leaders === this.#last.leaders;
    for (const [key, type] of this.#last.types) followCounters(type, last?.types.get(key), time, counts && time - last.time);
    this.#forecast(stats);
    if (!counts) return;

    this.history = this.history.filter((sample) => time - sample.time < HISTORY_MS);
    this.history.push({
      time,
      waiting: sum(stats.types, 'waiting'),
      delayed: sum(stats.types, 'delayed'),
      enqueued: sum(stats.types, 'inRate'),
      completed: sum(stats.types, 'outRate'),
      failed: sum(stats.types, 'failRate'),
      oldest: stats.types.reduce((most, type) => Math.max(most, type.oldest_age_ms), 0),
    });
  }

  #forecast(stats) {
    // A backlog that has cleared is forgotten, as it says nothing of the next.
    const earlier = this.#levels;
    this.#levels = new Map();
    const outlookOf = (key, value, options) => {
      const level = earlier.get(key) ?? new Level();
      this.#levels.set(key, level);
      level.add(stats.time_ms, value);
      return level.outlook(options);
    };

    const jobBytes = sum(stats.types, 'bytes');
    for (const node of stats.nodes.filter(storesJobs)) {
      const room = node.disk_room_bytes;
      // A fall that has reached the quota says nothing of what follows.
      if (room === 0 || (stats.refusing && !stats.queue_quotas_only)) earlier.delete(node.id);
      // Jobs that have piled up may have come in bursts, of which the next is yet to come.
      const patienceMs = jobBytes > room / 100 ? PATIENCE_MS : 0;
      node.fillsInMs = outlookOf(node.id, room, { patienceMs, doubtMax: room / 10 }).endsInMs;
    }
    if (stats.refusing && !stats.queue_quotas_only) this.#refusedAt = stats.time_ms;
    const hasSenders = stats.refusing || stats.types.some((type) => stats.time_ms - type.enqueuedAt < TREND_MS);
    stats.atQuota = hasSenders && stats.time_ms - this.#refusedAt < REFUSAL_MS && stats.nodes.some(isNearlyFull);

    const behind = stats.types.filter(isBehind);
    const busy = new Set(stats.types.filter((type) => type.running > 0 || type.completes).map(({ queue }) => queue));
    Object.assign(stats, { clearsInMs: 0, growthPerSecond: 0 });
    for (const [queue, types] of Map.groupBy(behind, (type) => type.queue)) {
      const patienceMs = types.reduce((most, type) => Math.max(most, patienceWith(type)), 0);
      const whole = outlookOf(keyOf({ queue }), sum(types, 'waiting'), { patienceMs });
      stats.growthPerSecond += whole.perSecond ?? 0;
      const outlooks = types.map((type) =>
        behind.length > FORECASTS_MAX ? whole : outlookOf(keyOf(type), type.waiting, { patienceMs: patienceWith(type) }),
      );
      // Many quick jobs may drain while fewer long ones, which are more work, pile up.
      const gainsWork = types.reduce((total, type, i) => total + (outlooks[i].perSecond ?? 0) * (type.mean_run_us ?? 0), 0) > 0;
      for (const [i, type] of types.entries()) {
        const { endsInMs } = outlooks[i];
        // Jobs that fail stop waiting, and are no nearer their end.
        type.clearsInMs = type.onlyFails ? Infinity : endsInMs;
        type.stuck ||= type.clearsInMs === Infinity && (HELD.has(type.cause) || !busy.has(queue));
        // Types need not share workers, so the slowest decides. One that only awaits its turn goes by its queue.
        const share = type.clearsInMs < Infinity || HELD.has(type.cause) || gainsWork ? type.clearsInMs : whole.endsInMs;
        stats.clearsInMs = [share, stats.clearsInMs].includes(Infinity) ? Infinity : Math.max(share, stats.clearsInMs);
      }
    }
    if (Number.isNaN(stats.clearsInMs)) stats.clearsInMs = undefined;
  }
}

export const isNearlyFull = (node) => node.disk_room_bytes < 0.1 * node.disk_quota_bytes;

/** A backlog of long jobs stands still between their ends. */
const patienceWith = ({ running, mean_run_us, completed }) => (running > 0 ? (completed > 0 ? mean_run_us / 500 : PATIENCE_MS) : 0);

/** With no `spanMs` the counters cannot be compared, and the earlier rates stand. */
function followCounters(type, before, time, spanMs) {
  const gain = (field) => (spanMs ? Math.max(0, type[field] - (before?.[field] ?? 0)) : 0);
  for (const [rate, field] of Object.entries({ inRate: 'enqueued', outRate: 'completed', failRate: 'failed' })) {
    type[rate] = spanMs ? (1000 * gain(field)) / spanMs : before?.[rate];
  }
  type.enqueuedAt = gain('enqueued') ? time : before?.enqueuedAt;
  type.completedAt = gain('completed') ? time : before?.completedAt;
  type.failedAt = gain('failed') ? time : before?.failedAt;
  type.completes = time - type.completedAt < TREND_MS;
  type.onlyFails = !type.completes && (type.cause === 'failing' || time - type.failedAt < TREND_MS);
  type.stuck = type.onlyFails && type.waiting + type.delayed > 0;
  // The cluster says so too, but only after many failures.
  type.firstSeenAt = before?.firstSeenAt ?? time;
  const isOver = type.waiting + type.delayed + type.running === 0 && time - (type.failedAt ?? type.firstSeenAt) > FAILING_MS;
  if (isOver && type.cause === 'failing') type.cause = 'none';
  type.fails = type.dead + type.delayed > 0 && !type.completes && !isOver && (before?.fails || gain('failed') > 0);
  if (type.fails && type.cause === 'none') type.cause = 'failing';
}

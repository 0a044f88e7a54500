// Rates and forecasts, worked out from the samples that this page has seen.

const HISTORY_MS = 10 * 60_000;
const TREND_MS = 20_000;

/** Such a type gains nothing when the others have drained. */
const HELD = new Set(['no_workers', 'paused', 'rate_limit', 'concurrency_limit', 'failing', 'hung', 'slots_hung']);

/** A type is behind once its oldest waiting job is older than the promised second. */
export const isBehind = (type) => type.waiting > 0 && type.oldest_age_ms > 1000;
export const keyOf = ({ queue, type }) => JSON.stringify([queue, type]);
export const storesJobs = (node) => node.disk_room_bytes !== undefined;
export const sum = (items, field) => items.reduce((total, item) => total + (item[field] ?? 0), 0);

export class Trends {
  history = [];
  #recent = [];

  /** Adds `inRate`, `outRate`, `clearsInMs` and `stuck` to each type, and `fillsInMs` to each node. */
  add(stats) {
    const types = new Map(stats.types.map((type) => [keyOf(type), type]));
    const room = new Map(stats.nodes.filter(storesJobs).map((node) => [node.id, node.disk_room_bytes]));
    const queues = new Map([...Map.groupBy(stats.types, ({ queue }) => queue)].map(([queue, own]) => [queue, sum(own, 'waiting')]));
    const now = { time: stats.time_ms, types, queues, room, waiting: sum(stats.types, 'waiting') };
    // Sums that lack a shard would look like a sudden drain.
    if (stats.missing_shards.length > 0) {
      this.#recent = [];
      return;
    }
    const last = this.#recent.at(-1);
    while (this.#recent.length > 1 && now.time - this.#recent[1].time >= TREND_MS) this.#recent.shift();
    const first = this.#recent[0];
    this.#recent.push(now);
    if (!last || now.time <= last.time) return;

    const spanMs = now.time - first.time;
    for (const [key, type] of types) {
      // Counters start again when a shard changes its leader.
      const rate = (field) => (1000 * Math.max(0, type[field] - (last.types.get(key)?.[field] ?? 0))) / (now.time - last.time);
      Object.assign(type, { inRate: rate('enqueued'), outRate: rate('completed'), failRate: rate('failed') });
      const earlier = first.types.get(key);
      const completesNothing = type.completed === (earlier?.completed ?? 0);
      // Jobs that fail stop waiting, and are no nearer their end.
      const onlyFails = completesNothing && (type.cause === 'failing' || type.failed > (earlier?.failed ?? 0));
      type.clearsInMs = onlyFails ? Infinity : this.#trend((sample) => sample.types.get(key)?.waiting ?? 0).clearsInMs;
      type.stuck = onlyFails
        ? type.waiting + type.delayed > 0
        : isBehind(type) && type.clearsInMs === Infinity && (HELD.has(type.cause) || completesNothing);
    }
    for (const node of stats.nodes.filter(({ id }) => first.room.has(id) && now.room.has(id))) {
      node.fillsInMs = timeToZero(first.room.get(node.id), node.disk_room_bytes, spanMs);
    }
    // Types need not share workers, so the slowest decides. One that only awaits its turn goes by its queue.
    const clearsInMs = (type) =>
      type.clearsInMs < Infinity || HELD.has(type.cause)
        ? type.clearsInMs
        : this.#trend(({ queues }) => queues.get(type.queue) ?? 0).clearsInMs;
    stats.clearsInMs = stats.types.filter(isBehind).reduce((longest, type) => Math.max(longest, clearsInMs(type)), 0);
    stats.growthPerSecond = this.#trend(({ waiting }) => waiting).growthPerSecond;

    this.history = this.history.filter(({ time }) => now.time - time < HISTORY_MS);
    this.history.push({
      time: now.time,
      waiting: now.waiting,
      delayed: sum(stats.types, 'delayed'),
      enqueued: sum(stats.types, 'inRate'),
      completed: sum(stats.types, 'outRate'),
      failed: sum(stats.types, 'failRate'),
      oldest: stats.types.reduce((most, type) => Math.max(most, type.oldest_age_ms), 0),
    });
  }

  /** Over the recent samples, or since a burst among them that has been draining ever since. */
  #trend(waitingIn) {
    const samples = this.#recent;
    let peak = samples.length - 1;
    while (peak > 0 && waitingIn(samples[peak - 1]) > waitingIn(samples[peak])) peak--;
    const afterBurst = peak < samples.length - 2 && waitingIn(samples[peak]) > waitingIn(samples[0]);
    const [from, to] = [samples[afterBurst ? peak : 0], samples.at(-1)];
    const [before, after, spanMs] = [waitingIn(from), waitingIn(to), to.time - from.time];
    return { clearsInMs: timeToZero(before, after, spanMs), growthPerSecond: (1000 * (after - before)) / spanMs };
  }
}

const timeToZero = (before, after, spanMs) => (after < before ? (after * spanMs) / (before - after) : Infinity);

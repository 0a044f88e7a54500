// Rates and forecasts, worked out from the samples that this page has seen.

const HISTORY_MS = 10 * 60_000;
const TREND_MS = 20_000;

/** A type is behind once its oldest waiting job is older than the promised second. */
export const isBehind = (type) => type.waiting > 0 && type.oldest_age_ms > 1000;
export const sum = (items, field) => items.reduce((total, item) => total + (item[field] ?? 0), 0);

export class Trends {
  history = [];
  #recent = [];

  /** Adds `inRate`, `outRate` and `clearsInMs` to each type, and `fillsInMs` to each node. */
  add(stats) {
    const types = new Map(stats.types.map((type) => [JSON.stringify([type.queue, type.type]), type]));
    const now = { time: stats.time_ms, types, bytes: sum(stats.types, 'bytes'), waiting: sum(stats.types, 'waiting') };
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
      type.clearsInMs = timeToZero(first.types.get(key)?.waiting ?? 0, type.waiting, spanMs);
    }
    // A disk's own growth misleads: a new write-ahead log grows to its size even with no backlog.
    const storing = stats.nodes.filter((node) => node.replicas.some(({ shard }) => shard > 0));
    const growthBytes = ((now.bytes - first.bytes) * stats.copies) / storing.length;
    for (const node of storing) {
      const freeBytes = Math.max(0, node.disk_quota_bytes - node.disk_bytes);
      node.fillsInMs = timeToZero(freeBytes + growthBytes, freeBytes, spanMs);
    }
    stats.clearsInMs = timeToZero(first.waiting, now.waiting, spanMs);
    stats.growthPerSecond = (1000 * (now.waiting - first.waiting)) / spanMs;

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
}

const timeToZero = (before, after, spanMs) => (after < before ? (after * spanMs) / (before - after) : Infinity);

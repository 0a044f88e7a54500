import { type TidewaterError, Unknown } from './errors.js';
import type { Result } from './nodes.js';

const BYTES_MIN = 128 << 10;
const BYTES_MAX = 8 << 20;

/** Well within the time for which a reply is awaited. */
const TARGET_MS = 8000;

/** For how long a node holds a batch that has an item for a stopped shard. */
const HELD_MS = 15_000;

type Verdicts = (Result | TidewaterError)[];

/** The requests that were answered while one was open, and when the first of them began. */
interface Sample {
  size: number;
  since: number;
}

/** Keeps the open requests to what the link carries in a few seconds. With more, all would time out together. */
export class Window {
  size = BYTES_MIN;
  readonly #samples = new Set<Sample>();
  readonly #waiters: (() => void)[] = [];
  #used = 0;

  async room(): Promise<void> {
    while (this.#used >= this.size) await new Promise<void>((wake) => this.#waiters.push(wake));
  }

  async carry(size: number, post: () => Promise<Verdicts>): Promise<Verdicts> {
    while (this.#used >= this.size) await this.room();
    const began = performance.now();
    const sample = { size: 0, since: began };
    this.#samples.add(sample);
    this.#used += size;
    let verdicts: Verdicts | undefined;
    try {
      verdicts = await post();
      return verdicts;
    } finally {
      this.size = Math.max(BYTES_MIN, Math.min(BYTES_MAX, this.#nextSize(size, began, sample, verdicts)));
      this.#samples.delete(sample);
      this.#used -= size;
      for (const wake of this.#waiters.splice(0)) wake();
    }
  }

  #nextSize(size: number, began: number, sample: Sample, verdicts: Verdicts | undefined): number {
    const now = performance.now();
    if (!verdicts) return now - began > TARGET_MS ? Math.min(this.size, this.#used) / 2 : this.size;
    for (const each of this.#samples) {
      each.size += size;
      each.since = Math.min(each.since, began);
    }
    if (verdicts.some((each) => each instanceof Unknown)) return this.size + (now - began < HELD_MS + TARGET_MS / 2 ? size : -size / 2);
    return (sample.size * TARGET_MS) / Math.max(now - sample.since, 1);
  }
}

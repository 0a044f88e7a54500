import { Batcher } from './batcher.js';
import type { Outcome } from './errors.js';
import type { Nodes, Result } from './nodes.js';

const BULKY_CHARS_MIN = 1000;

/** Enough to keep every sender busy. */
const BACKLOG_CHARS_MAX = 4 << 20;

/** One that takes longer may be for a stopped shard, which must not stop the workers. */
const BACKLOG_MS_MAX = 15_000;

const sizeOf = ({ result, result_base64, error }: Outcome): number => (result ?? result_base64 ?? error ?? '').length;

/** Whether it may wait for long, behind others of its size. */
export const isBulky = (outcome: Outcome): boolean => sizeOf(outcome) >= BULKY_CHARS_MIN;

/** Reports a client's outcomes. Bulky ones have a line of their own, so that they hold up no renewal. */
export class Outcomes {
  readonly #small: Batcher;
  readonly #bulky: Batcher;
  readonly #waiters = new Set<() => void>();
  #backlog = 0;

  constructor(nodes: Nodes, timeoutMs: number) {
    this.#small = new Batcher(nodes, 'outcomes', timeoutMs);
    this.#bulky = new Batcher(nodes, 'outcomes', timeoutMs);
  }

  send(lease: string, outcome: Outcome, written?: () => void): Promise<Result> {
    if (!isBulky(outcome)) return this.#small.send({ lease, ...outcome }, written);
    const result = this.#bulky.send({ lease, ...outcome });
    void this.#countUntil(result, sizeOf(outcome));
    return result;
  }

  /** Whether workers may take more jobs. If not, `wake` is called once they may. */
  hasRoom(wake: () => void): boolean {
    if (this.#backlog <= BACKLOG_CHARS_MAX) return true;
    this.#waiters.add(wake);
    return false;
  }

  async flush(): Promise<void> {
    await Promise.all([this.#small.flush(), this.#bulky.flush()]);
  }

  async #countUntil(result: Promise<Result>, size: number): Promise<void> {
    this.#backlog += size;
    let limit: NodeJS.Timeout | undefined;
    await new Promise((end) => {
      limit = setTimeout(end, BACKLOG_MS_MAX);
      result.then(end, end);
    });
    clearTimeout(limit);
    this.#backlog -= size;
    if (this.#backlog > BACKLOG_CHARS_MAX) return;
    for (const wake of this.#waiters) wake();
    this.#waiters.clear();
  }
}

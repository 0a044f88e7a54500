import { setTimeout as sleep } from 'node:timers/promises';
import { NotDone } from './errors.js';
import type { Job, Run } from './run.js';
import { timer } from './timer.js';

/** How long a call waits for the other checks once one has passed. A stopped shard must not hold it up. */
const STRAGGLER_MS = 500;

/** Runs several jobs of one type in one call. Each keeps its own lease, slot and outcome. */
export interface BulkHandler {
  /** The most jobs in a call. */
  max: number;
  /** How long a job waits for its call to fill. */
  waitMs: number;
  /** Its end counts for each job that has no `setFailure`. */
  handle: (jobs: Job[]) => unknown;
}

/** The jobs of a type that wait for a call. They have not started, so they can still be cancelled or expire. */
export class Gathering {
  #runs: Run[] = [];
  #due: NodeJS.Timeout | undefined;

  constructor(
    private readonly bulk: BulkHandler,
    private readonly closing: AbortSignal,
  ) {
    if (!(Number.isInteger(bulk?.max) && bulk.max >= 1 && bulk.waitMs >= 0 && typeof bulk.handle === 'function'))
      throw new NotDone('invalid', 'a handler must be a function, or have max, waitMs and handle');
    closing.addEventListener('abort', () => this.#flush());
  }

  get max(): number {
    return this.bulk.max;
  }

  add(run: Run): void {
    this.#runs.push(run);
    if (this.#runs.length >= this.bulk.max || this.closing.aborted) this.#flush();
    else this.#due ??= timer(() => this.#flush(), this.bulk.waitMs);
  }

  #flush(): void {
    clearTimeout(this.#due);
    this.#due = undefined;
    void this.#start(this.#runs.splice(0));
  }

  /** Takes the steps of "Before you start a job" in docs/reference/http.md, for all the jobs at once. */
  async #start(gathered: Run[]): Promise<void> {
    let runs = gathered;
    while (!this.closing.aborted) {
      runs = runs.filter((run) => !run.hasEnded && run.admit());
      if (!runs.every((run) => run.isFresh())) await check(runs);
      else if (runs.some((run) => run.owesStart)) await Promise.all(runs.filter((run) => run.owesStart).map((run) => run.tellOfStart()));
      else return this.#call(runs);
    }
    for (const run of runs) run.release();
  }

  #call(runs: Run[]): void {
    const jobs: Job[] = [];
    let end!: (call: Promise<unknown>) => void;
    const ended = new Promise((resolve) => {
      end = resolve;
    });
    for (const run of runs) {
      void run.start((job) => {
        jobs.push(job);
        return ended;
      });
    }
    if (jobs.length > 0) end((async () => this.bulk.handle(jobs))());
  }
}

/** Gives back the jobs that fail their check, or whose answers are late. */
async function check(runs: Run[]): Promise<void> {
  const unanswered = new Set(runs);
  const checks = runs.map((run) => run.check().then(() => unanswered.delete(run)));
  await Promise.race(checks);
  await Promise.race([Promise.all(checks), sleep(STRAGGLER_MS, undefined, { ref: false })]);
  for (const run of unanswered) run.release();
}

import { hostname } from 'node:os';
import { setImmediate as nextTurn, setTimeout as sleep } from 'node:timers/promises';
import { type BulkHandler, Gathering } from './bulk.js';
import { NotDone } from './errors.js';
import { mayPass, type Nodes, pauseMs } from './nodes.js';
import type { Outcomes } from './outcomes.js';
import { type Delivery, extensionOf, type Handler, Run } from './run.js';
import type { Cover, Standby } from './standby.js';
import { timer } from './timer.js';

const WAIT_MS = 15_000;
const BLOCKED_MS_MAX = 100;
/** A cluster that does not answer must not keep the handlers from running. */
const REPORTS_MS_MAX = 500;
const OWN_NAME = `${process.pid}@${hostname()}`.slice(0, 64);

/** A job of any of these may crash the process, so the cluster must not blame one queue's alone. */
const queues = new Set<string>();

/** One handler for every type, or one for each of the worker's types. */
export type Handlers = Handler | Record<string, Handler | BulkHandler>;

export interface WorkerOptions {
  queue?: string;
  /** For the list of workers. The default is the process's ID and its host. */
  name?: string;
  /** Jobs that run at once. The default is 16, and twice each bulk handler's `max`. */
  slots?: number;
  /** How long a job stays with this worker if it goes silent. The default is the policy's. */
  leaseMs?: number;
  /** How long `close` lets running jobs go on before it gives them back. The default is 30 s. */
  graceMs?: number;
  /** Is told of trouble that the worker gets past. The default is `console.warn`. */
  onWarning?: (error: Error) => void;
}

const log = (error: Error) => console.warn(`tidewater: ${error.message}`);

/** A listener that fails must not end the task that had the trouble. */
async function tell(listener: (error: Error) => unknown, error: Error): Promise<void> {
  try {
    await listener(error);
  } catch (thrown) {
    console.warn(`tidewater: ${error.message}, and onWarning threw`, thrown);
  }
}

let lastInLine = Promise.resolve();

/** Resumes its callers one by one, each once no microtask is left. */
function afterMicrotasks(): Promise<void> {
  lastInLine = lastInLine.then(() => new Promise((resolve) => process.nextTick(resolve)));
  return lastInLine;
}

/** Takes jobs while it has free slots, and runs their handlers. */
export class Worker {
  /** Resolves once the worker has closed, and rejects if the cluster turned it away. */
  readonly closed: Promise<void>;

  readonly #closing = new AbortController();
  readonly #runs = new Set<Run>();
  readonly #gatherings = new Map<string, Gathering>();
  readonly #slots: number;
  readonly #warn: (error: Error) => void;
  #grace: NodeJS.Timeout | undefined;
  #wake = () => {};

  /** @internal */
  constructor(
    private readonly nodes: Nodes,
    private readonly outcomes: Outcomes,
    private readonly standby: Standby,
    private readonly handlers: Handlers,
    private readonly options: WorkerOptions,
    forget: () => void,
  ) {
    for (const [type, handler] of typeof handlers === 'function' ? [] : Object.entries(handlers)) {
      if (typeof handler !== 'function') this.#gatherings.set(type, new Gathering(handler, this.#closing.signal));
    }
    const callSizes = [...this.#gatherings.values()].map(({ max }) => max);
    // One call fills while another runs.
    this.#slots = options.slots ?? callSizes.reduce((sum, max) => sum + 2 * max, 16);
    const least = Math.max(1, ...callSizes);
    if (!(this.#slots >= least)) throw new NotDone('invalid', `slots must be at least ${least}, got ${this.#slots}`);
    queues.add(options.queue ?? 'default');
    this.#warn = (error) => void tell(options.onWarning ?? log, error);
    standby.start(this.#warn);
    this.closed = this.#takeJobs()
      .finally(() => this.#finishJobs())
      .finally(forget);
  }

  /** Takes no more jobs, and waits for the running ones and their outcomes. */
  close(): Promise<void> {
    this.#stop();
    this.#wake();
    return this.closed;
  }

  async #takeJobs(): Promise<void> {
    const { signal } = this.#closing;
    let failures = 0;
    while (!signal.aborted) {
      if (this.#runs.size >= this.#slots || !this.outcomes.hasRoom(() => this.#wake())) {
        await this.#change();
        continue;
      }
      try {
        await this.#start(this.#gather(await this.#poll()));
        failures = 0;
        // Quick handlers end meanwhile, so the next poll asks for their slots too.
        await nextTurn();
      } catch (error) {
        if (!mayPass(error)) throw error;
        if (++failures % 8 === 0) this.#warn(error as Error);
        await sleep(pauseMs(failures), undefined, { signal }).catch(() => {});
      }
    }
  }

  async #poll(): Promise<Run[]> {
    const { queue, leaseMs, name = OWN_NAME } = this.options;
    const types = typeof this.handlers === 'function' ? undefined : Object.keys(this.handlers);
    const request = { queue, worker: name, types, max: this.#slots - this.#runs.size, wait_ms: WAIT_MS, lease_ms: leaseMs };
    const headers = { 'tidewater-queues': String(queues.size) };
    let sentAt = performance.now();
    const { jobs = [] } = await this.nodes.post('/v1/leases', JSON.stringify(request), this.#closing.signal, {
      headers,
      heard: (reply) => {
        sentAt = Math.min(sentAt + (Number(reply['tidewater-waited']) || 0), performance.now());
      },
    });
    const covers = this.standby.cover((jobs as Delivery[]).map((each) => ({ lease: each.lease, extensionMs: extensionOf(each) })));
    return covers.map((cover, i) => this.#hold(jobs[i] as Delivery, sentAt, cover));
  }

  /** Hands the jobs of bulk handlers to their gatherings, and gives the others. */
  #gather(runs: Run[]): Run[] {
    for (const run of runs) this.#gatherings.get(run.delivery.type)?.add(run);
    return runs.filter((run) => !this.#gatherings.has(run.delivery.type));
  }

  /** Handlers that block take turns with the renewals of the jobs that wait behind them. */
  async #start(runs: Run[]): Promise<void> {
    let turnAt = performance.now();
    let startedSinceCheck = 0;
    for (let run = runs[0]; run; run = runs[0]) {
      // A handler that waits for nothing ends its run now, before the next can block.
      await afterMicrotasks();
      if (performance.now() - turnAt > BLOCKED_MS_MAX) {
        if (startedSinceCheck > 0) await this.#report();
        turnAt = performance.now();
      } else if (this.#closing.signal.aborted) {
        runs.shift()?.release();
      } else if (!run.isFresh()) {
        // Where handlers block, only so many will start before they need another check.
        runs.unshift(...(await this.#check(runs.splice(0, 2 * startedSinceCheck || runs.length))));
        startedSinceCheck = 0;
      } else if (!run.admit()) {
        runs.shift();
      } else if (run.owesStart) {
        // The word leaves first, as the handler may block or end the process.
        await run.tellOfStart();
      } else {
        runs.shift();
        startedSinceCheck++;
        void run.start(typeof this.handlers === 'function' ? this.handlers : (this.handlers[run.delivery.type] as Handler));
      }
    }
  }

  /** Gives those that pass soon. A stopped shard must not hold them up, so the rest start by themselves. */
  async #check(runs: Run[]): Promise<Run[]> {
    let passed: Run[] | undefined = [];
    const checks = runs.map(async (run) => {
      if (!(await run.check())) return;
      if (passed) passed.push(run);
      else await nextTurn().then(() => this.#start([run]));
    });
    await Promise.race([Promise.all(checks), sleep(REPORTS_MS_MAX, undefined, { ref: false })]);
    const soon = passed;
    passed = undefined;
    return soon;
  }

  /** Lets the renewals that are due begin, and waits for them and the outcomes. */
  async #report(): Promise<void> {
    await sleep(1);
    await nextTurn();
    await Promise.race([this.outcomes.flush(), sleep(REPORTS_MS_MAX, undefined, { ref: false })]);
  }

  #hold(delivery: Delivery, sentAt: number, { times }: Cover): Run {
    const run: Run = new Run(delivery, sentAt, times, this.outcomes, this.#warn, () => {
      this.#runs.delete(run);
      this.#wake();
    });
    this.#runs.add(run);
    return run;
  }

  #stop(): void {
    if (this.#closing.signal.aborted) return;
    this.#closing.abort();
    this.#grace = timer(() => {
      for (const run of this.#runs) run.release();
    }, this.options.graceMs ?? 30_000);
  }

  async #finishJobs(): Promise<void> {
    this.#stop();
    while (this.#runs.size > 0) await this.#change();
    clearTimeout(this.#grace);
    await this.outcomes.flush();
  }

  #change(): Promise<void> {
    return new Promise((resolve) => {
      this.#wake = resolve;
    });
  }
}

import { inspect, types } from 'node:util';
import type { Batcher } from './batcher.js';
import { JobFailure, type Outcome } from './errors.js';
import { admit, endTurn } from './suspects.js';

export const TIMER_MS_MAX = 2 ** 31 - 1;

/** A policy may grant more at first than an extension can. */
const EXTENSION_MS_MAX = 12 * 3_600_000;

/** With no node in reach, a job that can expire starts untold. */
const TELLING_MS_MAX = 1000;

/** More than a node keeps of an error's two ends. */
const ERROR_END_CHARS = 2000;

export interface Job {
  readonly id: string;
  readonly queue: string;
  readonly type: string;
  readonly payload: Buffer;
  /** The payload as UTF-8. */
  readonly text: string;
  readonly headers: Readonly<Record<string, string>>;
  /** Starts at 1. */
  readonly attempt: number;
  /**
   * Aborted when the lease is lost, `max_run_ms` has passed, or a shutdown's grace has ended.
   * Returning after that does not complete the job.
   */
  readonly signal: AbortSignal;
}

export type Handler = (job: Job) => unknown;

export interface Delivery extends Pick<Job, 'id' | 'queue' | 'type' | 'attempt'> {
  payload?: string;
  payload_base64?: string;
  headers?: Record<string, string>;
  lease: string;
  lease_ms: number;
  max_run_ms: number;
  expires?: boolean;
  turn_ms?: number;
  dispatcher?: number;
}

/** One attempt at one job. It renews the lease until it has reported its one outcome. */
export class Run {
  readonly #abort = new AbortController();
  readonly #timers: NodeJS.Timeout[] = [];
  readonly #extensionMs: number;
  #leaseEnd: NodeJS.Timeout | undefined;
  #ended = false;
  #stale = false;
  #watched = false;
  #renewing = false;

  constructor(
    private readonly delivery: Delivery,
    private readonly outcomes: Batcher,
    private readonly warn: (error: Error) => void,
    private readonly freeSlot: () => void,
  ) {
    this.#extensionMs = Math.min(delivery.lease_ms, EXTENSION_MS_MAX);
    this.#timers.push(setInterval(() => this.#renew(), this.#extensionMs / 3));
    this.#loseIn(delivery.lease_ms);
  }

  /** Takes the job's turn, or gives it back. */
  admit(): boolean {
    const admitted = !this.#stale && admit(this.delivery);
    if (!admitted) this.release();
    return admitted;
  }

  /** Only a renewal keeps a job from expiring half done. Resolves to whether one has left in time. */
  tellOfStart(): Promise<boolean> {
    if (this.#renewing) return Promise.resolve(true);
    return new Promise((resolve) => {
      setTimeout(resolve, TELLING_MS_MAX, false).unref();
      void this.#renew(() => resolve(true));
    });
  }

  async start(handler: Handler): Promise<void> {
    if (this.#ended) return endTurn(this.delivery.lease);
    this.#timers.push(setTimeout(() => this.#overran(), Math.min(this.delivery.max_run_ms, TIMER_MS_MAX)));
    let outcome: Outcome = { action: 'complete' };
    try {
      if (types.isGeneratorObject(await handler(this.#job()))) throw new TypeError('a handler must not be a generator');
    } catch (thrown) {
      outcome = outcomeOf(thrown);
    }
    endTurn(this.delivery.lease);
    // A handler that was told to stop may have ended with its work half done.
    this.#end(this.#watched && this.#abort.signal.aborted ? { action: 'release' } : outcome);
  }

  /** Gives the job back uncharged, whatever its handler goes on to do. */
  release(): void {
    this.#end({ action: 'release' });
    this.#abort.abort(new Error('the worker is closing'));
  }

  #overran(): void {
    const error = new Error(`job ${JSON.stringify(this.delivery.id)} ran for longer than max_run_ms`);
    this.warn(error);
    this.#end({ action: 'fail', error: 'it ran for longer than max_run_ms' });
    this.#abort.abort(error);
  }

  #job(): Job {
    const { id, queue, type, attempt, headers = {}, payload, payload_base64 = '' } = this.delivery;
    const bytes = () => (payload === undefined ? Buffer.from(payload_base64, 'base64') : Buffer.from(payload));
    const watch = () => {
      this.#watched = true;
      return this.#abort.signal;
    };
    return {
      id,
      queue,
      type,
      attempt,
      headers,
      // Node.js makes a signal when it is first asked for, which costs more than the rest of a run.
      get signal() {
        return watch();
      },
      get payload() {
        return bytes();
      },
      get text() {
        return payload ?? bytes().toString();
      },
    };
  }

  async #renew(written?: () => void): Promise<void> {
    if (this.#renewing || this.#stale) return;
    this.#renewing = true;
    const endsAt = performance.now() + this.#extensionMs;
    const status = await this.#report({ action: 'extend', lease_ms: this.#extensionMs }, written);
    this.#renewing = false;
    if (this.#ended) return;
    this.#stale = status === 'stale';
    if (this.#stale) this.#lose();
    else if (status === 'ok') this.#loseIn(endsAt - performance.now());
  }

  #loseIn(ms: number): void {
    clearTimeout(this.#leaseEnd);
    this.#leaseEnd = setTimeout(() => this.#lose(), Math.min(Math.max(ms, 1), TIMER_MS_MAX));
  }

  #lose(): void {
    this.#abort.abort(new Error('the lease is lost'));
  }

  #end(outcome: Outcome): void {
    if (this.#ended) return;
    this.#ended = true;
    for (const timer of [...this.#timers, this.#leaseEnd]) clearTimeout(timer);
    void this.#report(outcome);
    this.freeSlot();
  }

  async #report(outcome: Outcome, written?: () => void): Promise<string | undefined> {
    try {
      return (await this.outcomes.send({ lease: this.delivery.lease, ...outcome }, written)).status;
    } catch (error) {
      this.warn(error as Error);
      return undefined;
    }
  }
}

function outcomeOf(thrown: unknown): Outcome {
  try {
    const outcome: Outcome = thrown instanceof JobFailure ? thrown.outcome : { action: 'fail', error: inspect(thrown) };
    const { error = '' } = outcome;
    return error.length > 2 * ERROR_END_CHARS
      ? { ...outcome, error: error.slice(0, ERROR_END_CHARS) + error.slice(-ERROR_END_CHARS) }
      : outcome;
  } catch {
    return { action: 'fail', error: 'the handler threw something that cannot be shown' };
  }
}

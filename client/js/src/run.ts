import { inspect, types } from 'node:util';
import { JobFailure, type Outcome, type TidewaterError } from './errors.js';
import { failureOfOversized } from './follow-ups.js';
import { FRESH_MS, Freshness } from './freshness.js';
import { formOf, type NewJob } from './new-job.js';
import { isBulky, type Outcomes } from './outcomes.js';
import { COVER_END, LEASE_END } from './standby.js';
import { admit, endTurn } from './suspects.js';
import { timer } from './timer.js';

/** A policy may grant more at first than an extension can. */
const EXTENSION_MS_MAX = 12 * 3_600_000;

/** More than a node keeps of an error's two ends. */
const ERROR_END_CHARS = 2000;

const RESULT_BYTES_MAX = 64 << 10;

/** For a job that no handler has seen. It also takes back any word of the job's start. */
const UNSEEN: Outcome = { action: 'release', precedes_start: true };

/** For follow-ups that a proxy will not pass on. The job waits uncharged, as it does for those that have no room. */
const NO_ROOM: Outcome = { action: 'release', retry_in_ms: 10_000 };

/** Higher ones go first within a type and within a shared limit. */
export type Priority = 'high' | 'normal' | 'low';

/** How a batch's parts have ended. */
export interface Progress {
  readonly parts: number;
  readonly completed: number;
  readonly dead: number;
  readonly cancelled: number;
}

export interface Job {
  readonly id: string;
  readonly queue: string;
  readonly type: string;
  readonly tenant: string | undefined;
  readonly priority: Priority;
  readonly payload: Buffer;
  /** The payload as UTF-8. */
  readonly text: string;
  readonly headers: Readonly<Record<string, string>>;
  /** Starts at 1. */
  readonly attempt: number;
  readonly orderKey: string | undefined;
  /** Rises with each job of an order key, so a store can reject a stale worker's write. */
  readonly sequence: number | undefined;
  /** Of a part: its batch's handle, and its number. */
  readonly batch: string | undefined;
  readonly part: number | undefined;
  /** Of a batch's final job. */
  readonly progress: Progress | undefined;
  /**
   * Aborted when the lease is lost, `max_run_ms` has passed, or a shutdown's grace has ended.
   * Returning after that does not complete the job.
   */
  readonly signal: AbortSignal;
  /** Sets what a look-up shows under `keep_finished_ms` once the job is complete. Over 64 KiB, it throws a permanent failure. */
  setResult(result: string | Uint8Array): void;
  /** Adds a job that is saved exactly once, in the step that completes this one. It takes no `id` or `orderKey`. */
  thenEnqueue(followUp: NewJob): void;
  /** For a bulk handler: this job ends as if its handler had thrown the error, whatever the call does. */
  setFailure(error: unknown): void;
}

export type Handler = (job: Job) => unknown;

export interface Delivery extends Pick<Job, 'id' | 'queue' | 'type' | 'attempt'> {
  tenant?: string;
  priority?: Priority;
  payload?: string;
  payload_base64?: string;
  headers?: Record<string, string>;
  order_key?: string;
  sequence?: number;
  batch?: string;
  part?: number;
  progress?: Progress;
  lease: string;
  lease_ms: number;
  max_run_ms: number;
  expires?: boolean;
  start_within_ms?: number;
  turn_ms?: number;
  dispatcher?: number;
}

export const extensionOf = ({ lease_ms }: Delivery): number => Math.min(lease_ms, EXTENSION_MS_MAX);

/** One attempt at one job. It renews the lease until it has reported its one outcome. */
export class Run {
  readonly #abort = new AbortController();
  readonly #extensionMs: number;
  readonly #freshness: Freshness;
  #renewal: NodeJS.Timeout | undefined;
  #overrun: NodeJS.Timeout | undefined;
  #leaseEnd: NodeJS.Timeout | undefined;
  #started = false;
  #ended = false;
  /** It goes on while a bulky outcome waits its turn. */
  #renews = true;
  #stale = false;
  #watched = false;
  #renewing = false;
  #completion: Outcome = { action: 'complete' };
  #followUps: object[] | undefined;
  #failure: Outcome | undefined;
  /** Only a renewal keeps a job from expiring half done. */
  owesStart: boolean;

  constructor(
    readonly delivery: Delivery,
    sentAt: number,
    /** Shared with the standby. */
    private readonly times: Float64Array,
    private readonly outcomes: Outcomes,
    private readonly warn: (error: Error) => void,
    private readonly freeSlot: () => void,
  ) {
    this.#extensionMs = extensionOf(delivery);
    this.#freshness = new Freshness(sentAt, delivery.start_within_ms);
    times[LEASE_END] = sentAt + delivery.lease_ms;
    this.owesStart = delivery.expires === true;
    this.#renewIn(sentAt + this.#extensionMs / 3 - performance.now());
  }

  /** Takes the job's turn, or gives it back. */
  admit(): boolean {
    const admitted = !this.#stale && admit(this.delivery);
    if (!admitted) this.release();
    return admitted;
  }

  /** Whether it has its outcome, or has gone back. */
  get hasEnded(): boolean {
    return this.#ended;
  }

  /** Whether it may start now, with no `check`. */
  isFresh(): boolean {
    return this.#freshness.holds();
  }

  /** Asks the cluster whether the job may still start, and gives it back if not. */
  async check(): Promise<boolean> {
    const askedAt = performance.now();
    const holds = (await this.#renew({ isCheck: true })) && !this.#freshness.hasExpired();
    if (holds) this.#freshness.checked(askedAt);
    else this.release();
    return holds;
  }

  /** Resolves once a renewal has left, or the job is no longer fresh. */
  tellOfStart(): Promise<void> {
    this.owesStart = false;
    return new Promise((resolve) => {
      setTimeout(resolve, FRESH_MS).unref();
      void this.#renew({ written: resolve });
    });
  }

  async start(handler: Handler): Promise<void> {
    if (this.#ended) return endTurn(this.delivery.lease);
    this.#started = true;
    const overrunsAt = performance.now() + this.delivery.max_run_ms;
    this.times[COVER_END] = overrunsAt;
    this.#overrun = timer(() => this.#overran(), this.delivery.max_run_ms);
    this.#watchLeaseEnd();
    let outcome: Outcome;
    try {
      if (types.isGeneratorObject(await handler(this.#job()))) throw new TypeError('a handler must not be a generator');
      const enqueue = this.#followUps;
      outcome = enqueue ? (failureOfOversized(enqueue) ?? { ...this.#completion, enqueue, settle_if_refused: true }) : this.#completion;
    } catch (thrown) {
      outcome = outcomeOf(thrown);
    }
    endTurn(this.delivery.lease);
    // A handler that blocks keeps the timer from firing.
    if (!this.#ended && performance.now() > overrunsAt) this.#overran();
    // A handler that was told to stop may have ended with its work half done.
    this.#end(this.#watched && this.#abort.signal.aborted ? { action: 'release' } : (this.#failure ?? outcome));
  }

  /** Gives the job back uncharged, whatever its handler goes on to do. */
  release(): void {
    this.#end(this.#started ? { action: 'release' } : UNSEEN);
    this.#abort.abort(new Error('the worker is closing'));
  }

  #overran(): void {
    const error = new Error(`job ${JSON.stringify(this.delivery.id)} ran for longer than max_run_ms`);
    this.warn(error);
    this.#end({ action: 'fail', error: 'it ran for longer than max_run_ms' });
    this.#abort.abort(error);
  }

  #job(): Job {
    const { id, queue, type, tenant, priority = 'normal', attempt, headers = {}, payload, payload_base64 = '' } = this.delivery;
    const bytes = () => (payload === undefined ? Buffer.from(payload_base64, 'base64') : Buffer.from(payload));
    const watch = () => {
      this.#watched = true;
      return this.#abort.signal;
    };
    return {
      id,
      queue,
      type,
      tenant,
      priority,
      attempt,
      headers,
      orderKey: this.delivery.order_key,
      sequence: this.delivery.sequence,
      batch: this.delivery.batch,
      part: this.delivery.part,
      progress: this.delivery.progress,
      thenEnqueue: (followUp) => {
        // What JSON cannot write must fail the handler, and not the outcome.
        this.#followUps = [...(this.#followUps ?? []), JSON.parse(JSON.stringify(formOf(followUp.id, followUp)))];
      },
      setFailure: (error) => {
        this.#failure = outcomeOf(error);
      },
      setResult: (result) => {
        this.#completion = completionWith(result);
      },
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

  #renewIn(ms: number): void {
    this.#renewal = timer(() => {
      this.#renewIn(this.#extensionMs / 3);
      if (!this.#renewing) void this.#renew();
    }, ms);
  }

  async #renew({ isCheck, written }: { isCheck?: boolean; written?: () => void } = {}): Promise<boolean> {
    if (this.#stale || !this.#renews) return false;
    this.#renewing = true;
    const precedes = isCheck || (this.owesStart && this.delivery.start_within_ms !== undefined) ? { precedes_start: true } : {};
    const endsAt = performance.now() + this.#extensionMs;
    const status = await this.#report({ action: 'extend', lease_ms: this.#extensionMs, ...precedes }, written);
    this.#renewing = false;
    if (this.#ended) return false;
    if (status === 'stale') {
      this.#stale = true;
      this.#lose();
    } else if (status === 'ok') {
      this.times[LEASE_END] = Math.min(Math.max(endsAt, this.#leaseEndsAt), performance.now() + this.#extensionMs);
      if (this.#overrun) this.#watchLeaseEnd();
    }
    return status === 'ok';
  }

  /** Only from the start on: a signal cannot be taken back, and a late job's check may yet find its lease alive. */
  #watchLeaseEnd(): void {
    clearTimeout(this.#leaseEnd);
    const look = () => (performance.now() < this.#leaseEndsAt ? this.#watchLeaseEnd() : this.#lose());
    this.#leaseEnd = timer(look, this.#leaseEndsAt - performance.now());
  }

  get #leaseEndsAt(): number {
    return this.times[LEASE_END] ?? 0;
  }

  #lose(): void {
    this.#abort.abort(new Error('the lease is lost'));
  }

  #end(outcome: Outcome): void {
    if (this.#ended) return;
    this.#ended = true;
    for (const each of [this.#overrun, this.#leaseEnd]) clearTimeout(each);
    if (!this.#overrun) endTurn(this.delivery.lease);
    this.#renews = isBulky(outcome);
    if (!this.#renews) clearTimeout(this.#renewal);
    void this.#report(outcome).then(() => {
      clearTimeout(this.#renewal);
      this.times[COVER_END] = -1;
    });
    this.freeSlot();
  }

  async #report(outcome: Outcome, written?: () => void): Promise<string | undefined> {
    try {
      return (await this.outcomes.send(this.delivery.lease, this.#extensionMs, outcome, written)).status;
    } catch (error) {
      this.warn(error as Error);
      if (outcome.enqueue && (error as TidewaterError).code === 'too_large') await this.#report(NO_ROOM);
      return undefined;
    }
  }
}

function completionWith(result: string | Uint8Array): Outcome {
  const isText = typeof result === 'string';
  if (!isText && !(result instanceof Uint8Array)) throw JobFailure.permanent('result must be a string or a Uint8Array');
  const bytes = Buffer.byteLength(result);
  if (bytes > RESULT_BYTES_MAX) throw JobFailure.permanent(`result must be at most ${RESULT_BYTES_MAX} bytes, got ${bytes}`);
  if (isText && /\p{Surrogate}/u.test(result)) throw JobFailure.permanent('result must be valid Unicode');
  return { action: 'complete', ...(isText ? { result } : { result_base64: Buffer.from(result).toString('base64') }) };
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

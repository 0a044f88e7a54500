import { randomUUID } from 'node:crypto';
import { Batcher } from './batcher.js';
import { NotDone, TidewaterError } from './errors.js';
import { type Access, Nodes } from './nodes.js';
import { Outcomes } from './outcomes.js';
import { Removals, refuseUnknown, type Selection, type StoredJob } from './removals.js';
import type { Handler, Priority } from './run.js';
import { Standby } from './standby.js';
import { withTrace } from './trace.js';
import { Worker, type WorkerOptions } from './worker.js';

export interface ClientOptions extends Access {
  /** How long a call is tried. The default is a minute. */
  timeoutMs?: number;
}

export interface NewJob {
  type: string;
  payload?: string | Uint8Array;
  /** While a job with this ID is unfinished, enqueuing it again makes no second one. */
  id?: string;
  queue?: string;
  delayMs?: number;
  dueAt?: Date;
  expiresInMs?: number;
  ifRunning?: 'run_again';
  /** Within a type, tenants with due jobs take turns. */
  tenant?: string;
  priority?: Priority;
  /** A queue's jobs with one key start in the order in which they were saved, one at a time. */
  orderKey?: string;
  headers?: Record<string, string>;
}

export interface Receipt {
  /** It includes any order key. */
  id: string;
  /** Both mean that the job is saved. */
  status: 'saved' | 'duplicate';
}

/** Where an ID is. A receipt's ID needs no `orderKey`. */
export interface Scope {
  queue?: string;
  orderKey?: string;
}

/** A client of one cluster. One is enough for a process. */
export class Tidewater {
  readonly #nodes: Nodes;
  readonly #jobs: Batcher;
  readonly #outcomes: Outcomes;
  readonly #removals: Removals;
  readonly #standby: Standby;
  readonly #workers = new Set<Worker>();
  #closing = false;
  #closed = false;

  /** `servers` are the HTTP addresses of several nodes, in an array or separated by commas. */
  constructor(servers: string | readonly string[], options: ClientOptions = {}) {
    const timeoutMs = Number(options.timeoutMs ?? 60_000);
    if (!(timeoutMs > 0)) throw new NotDone('invalid', `timeoutMs must be above 0, got ${timeoutMs}`);
    const addresses = typeof servers === 'string' ? servers.trim().split(/\s*,\s*/) : [...servers];
    this.#nodes = new Nodes(addresses, options);
    this.#standby = new Standby(addresses, { token: options.token, ca: options.ca });
    this.#jobs = new Batcher(this.#nodes, 'jobs', timeoutMs);
    this.#outcomes = new Outcomes(this.#nodes, timeoutMs);
    this.#removals = new Removals(this.#nodes, timeoutMs);
  }

  /** Resolves once the job is saved, and rejects with `NotDone` or `Unknown`. */
  async enqueue(job: NewJob): Promise<Receipt> {
    // The ID is chosen here so that every resend has the same one.
    const id = job.id ?? randomUUID();
    try {
      this.#checkOpen();
      const result = await this.#jobs.send(formOf(id, job));
      return { id: result.id ?? id, status: result.status as Receipt['status'] };
    } catch (error) {
      if (error instanceof TidewaterError) error.jobId = id;
      throw error;
    }
  }

  /** Starts a worker, with a handler for each of its types or one for every type. */
  work(handlers: Handler | Record<string, Handler>, options: WorkerOptions = {}): Worker {
    if (this.#closing) throw new NotDone('closed', 'the client is closed');
    const worker: Worker = new Worker(this.#nodes, this.#outcomes, this.#standby, handlers, options, () => this.#workers.delete(worker));
    this.#workers.add(worker);
    return worker;
  }

  /**
   * The queue's unfinished job with this ID, or else its latest that is dead or has finished under `keep_finished_ms`.
   * It waits up to `waitMs` for an unfinished one to finish or die.
   */
  async lookUp(id: string, { queue, orderKey, waitMs = 0, ...unknown }: Scope & { waitMs?: number } = {}): Promise<StoredJob | undefined> {
    this.#checkOpen();
    refuseUnknown(unknown);
    return await this.#removals.awaitEnd(id, scopeOf(queue, orderKey), waitMs);
  }

  /** Removes the unfinished job with this ID, if it has the `key` or none is given. False if there is none. */
  async cancel(id: string, { queue, orderKey, key, ...unknown }: Scope & { key?: string } = {}): Promise<boolean> {
    this.#checkOpen();
    refuseUnknown(unknown);
    return await this.#removals.cancel(id, scopeOf(queue, orderKey), key ?? undefined);
  }

  /** Removes the unfinished jobs that are there now, and gives their number. */
  async purge(selection: Selection): Promise<number> {
    this.#checkOpen();
    return await this.#removals.removeAll('/v1/purge', 'purged', selection);
  }

  /** Likewise, for dead letters. */
  async deleteDead(selection: Selection): Promise<number> {
    this.#checkOpen();
    return await this.#removals.removeAll('/v1/dead/delete', 'deleted', selection);
  }

  /** Closes the workers, and waits for the results of all enqueues. */
  async close(): Promise<void> {
    this.#closing = true;
    await Promise.allSettled([...this.#workers].map((worker) => worker.close()));
    this.#closed = true;
    await this.#jobs.flush();
    await this.#outcomes.flush();
    this.#standby.close();
    this.#nodes.close();
  }

  #checkOpen(): void {
    if (this.#closed) throw new NotDone('closed', 'the client is closed');
  }
}

/** Null is absent, as it is in an enqueue. */
function scopeOf(queue?: string | null, orderKey?: string | null): Record<string, string> {
  // A node would take it for every queue.
  if (queue === '') throw new NotDone('invalid', 'queue must not be empty');
  return { queue: queue ?? 'default', ...(orderKey !== undefined && orderKey !== null && { order_key: orderKey }) };
}

function formOf(id: string, job: NewJob): object {
  const { id: _, type, queue, payload, delayMs, dueAt, expiresInMs, ifRunning, orderKey, tenant, priority, headers, ...unknown } = job;
  refuseUnknown(unknown);
  const numbers = {
    delay_ms: wholeMs('delay_ms', delayMs),
    due_at_ms: wholeMs('due_at_ms', dueAt?.getTime()),
    expires_in_ms: wholeMs('expires_in_ms', expiresInMs),
  };
  // JSON would write a Map or a Headers as an empty object.
  const pairs = headers && Symbol.iterator in Object(headers) ? Object.fromEntries(headers as unknown as Map<string, string>) : headers;
  const body = payload instanceof Uint8Array ? { payload_base64: Buffer.from(payload).toString('base64') } : { payload };
  return { id, type, queue, tenant, priority, headers: withTrace(pairs), if_running: ifRunning, order_key: orderKey, ...numbers, ...body };
}

function wholeMs(name: string, value: number | null | undefined): number | undefined {
  if (value === undefined || value === null) return undefined;
  // JSON would write it as null, which counts as absent.
  if (!Number.isFinite(value)) throw new NotDone('invalid', `${name} must be a number, got ${value}`);
  return Math.ceil(value);
}

import { randomUUID } from 'node:crypto';
import { BatchWriter } from './batch-writer.js';
import { Batcher } from './batcher.js';
import { NotDone, TidewaterError } from './errors.js';
import { formOf, type NewJob, type Receipt } from './new-job.js';
import { type Access, Nodes } from './nodes.js';
import { Outcomes } from './outcomes.js';
import { Removals, refuseUnknown, type Selection, type StoredJob } from './removals.js';
import { Standby } from './standby.js';
import { type Handlers, Worker, type WorkerOptions } from './worker.js';

export interface ClientOptions extends Access {
  /** How long a call is tried. The default is a minute. */
  timeoutMs?: number;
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
    this.#standby = new Standby(addresses, { token: options.token, ca: options.ca, caFile: options.caFile });
    this.#jobs = new Batcher(this.#nodes, 'jobs', timeoutMs);
    this.#outcomes = new Outcomes(this.#nodes, timeoutMs);
    this.#removals = new Removals(this.#nodes, timeoutMs);
  }

  /** Resolves once the job is saved, and rejects with `NotDone` or `Unknown`. */
  async enqueue(job: NewJob): Promise<Receipt> {
    // The ID is chosen here so that every resend has the same one. A part's is made from its number.
    const id = job.id ?? (job.batch ? undefined : randomUUID());
    try {
      this.#checkOpen();
      const { id: wholeId, status, batch } = (await this.#jobs.send(formOf(id, job))) as Receipt;
      return { id: wholeId ?? id, status, ...(batch && { batch }) };
    } catch (error) {
      if (error instanceof TidewaterError) error.jobId = id;
      throw error;
    }
  }

  /** Saves a batch's final job, and gives the writer of its parts. Without `parts`, the writer counts them. */
  async batch(finalJob: NewJob): Promise<BatchWriter> {
    const receipt = await this.enqueue({ ...finalJob, parts: finalJob.parts ?? 'open' });
    return new BatchWriter(this, receipt, async (batch, parts) => {
      this.#checkOpen();
      await this.#jobs.send({ batch, parts });
    });
  }

  /** Starts a worker, with a handler for each of its types or one for every type. */
  work(handlers: Handlers, options: WorkerOptions = {}): Worker {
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

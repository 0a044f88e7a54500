import type { Tidewater } from './client.js';
import { NotDone } from './errors.js';
import type { NewJob, Receipt } from './new-job.js';

/** So many parts may await their answers before `add` waits for them. */
const UNANSWERED_MAX = 4096;

/**
 * Adds a batch's parts, and numbers them. Code that runs again, and adds the same parts in the same order
 * to a final job with the same ID, fills the same batch.
 */
export class BatchWriter {
  readonly handle: string;
  #parts = 0;
  #unanswered: Promise<unknown>[] = [];

  /** @internal */
  constructor(
    private readonly client: Tidewater,
    readonly finalJob: Receipt,
    private readonly sendCount: (batch: string, parts: number) => Promise<void>,
  ) {
    if (!finalJob.batch) throw new NotDone('invalid', 'id is held by a job that has no parts');
    this.handle = finalJob.batch;
  }

  /** Sends the next part, and gives its number. It waits only now and then, and rejects if a part was not saved. */
  async add(job: NewJob): Promise<number> {
    const part = this.#parts++;
    this.#keep(this.client.enqueue({ ...job, batch: this.handle, part }));
    if (this.#unanswered.length >= UNANSWERED_MAX) await this.#awaitParts();
    return part;
  }

  /** Adds a part that is the final job of a batch of its own. */
  addBatch(finalJob: NewJob): Promise<BatchWriter> {
    return this.#keep(this.client.batch({ ...finalJob, batch: this.handle, part: this.#parts++ }));
  }

  /** Waits until every part is saved, and gives the batch its count. Without this an open batch only times out. */
  async finish(): Promise<void> {
    await this.#awaitParts();
    await this.sendCount(this.handle, this.#parts);
  }

  /** A failure is told by a later call, so it must not count as unhandled. */
  #keep<T>(answer: Promise<T>): Promise<T> {
    answer.catch(() => {});
    this.#unanswered.push(answer);
    return answer;
  }

  /** A failure stays, so that no later call can pass over it. */
  async #awaitParts(): Promise<void> {
    await this.#keep(Promise.all(this.#unanswered.splice(0)).then(() => {}));
  }
}

import { setTimeout as sleep } from 'node:timers/promises';
import { NotDone, type TidewaterError, Unknown } from './errors.js';
import { mayPass, type Nodes, pauseMs, type Result } from './nodes.js';

const BATCH_ITEMS_MAX = 1000;

/** Three bytes a character would still fit in a request. */
const BATCH_CHARS_MAX = 2 << 20;
const BATCHES_MAX = 4;

interface Item {
  json: string;
  deadline: number;
  mayBeDone: boolean;
  resolve(result: Result): void;
  reject(error: Error): void;
}

/** Sends an item at once when idle and in batches when busy, and again until its result is known. */
export class Batcher {
  readonly #waiting: Item[] = [];
  readonly #senders = new Set<Promise<void>>();
  #taken = 0;

  constructor(
    private readonly nodes: Nodes,
    private readonly field: 'jobs' | 'outcomes',
    private readonly timeoutMs: number,
  ) {}

  send(value: object): Promise<Result> {
    return new Promise((resolve, reject) => {
      this.#waiting.push({ json: JSON.stringify(value), deadline: performance.now() + this.timeoutMs, mayBeDone: false, resolve, reject });
      if (this.#senders.size < BATCHES_MAX) this.#startSender();
    });
  }

  async flush(): Promise<void> {
    while (this.#senders.size > 0) await Promise.all(this.#senders);
  }

  #startSender(): void {
    // Starting after the caller's turn lets all that it sends share a batch.
    const sender: Promise<void> = Promise.resolve().then(async () => {
      while (this.#taken < this.#waiting.length) await this.#settle(this.#nextBatch());
      this.#senders.delete(sender);
    });
    this.#senders.add(sender);
  }

  #nextBatch(): Item[] {
    const batch: Item[] = [];
    let chars = 0;
    for (const item of this.#waiting.slice(this.#taken, this.#taken + BATCH_ITEMS_MAX)) {
      chars += item.json.length;
      if (batch.length > 0 && chars > BATCH_CHARS_MAX) break;
      batch.push(item);
    }
    this.#taken += batch.length;
    if (2 * this.#taken >= this.#waiting.length) {
      this.#waiting.splice(0, this.#taken);
      this.#taken = 0;
    }
    return batch;
  }

  async #settle(batch: Item[]): Promise<void> {
    let open = batch;
    for (let failures = 0; open.length > 0; failures++) {
      if (failures > 0) await sleep(pauseMs(failures));
      try {
        const { results = [] } = await this.nodes.post(`/v1/${this.field}`, `{"${this.field}":[${open.map(({ json }) => json)}]}`);
        open = open.filter((item, i) => !answer(item, results[i]));
      } catch (error) {
        if (open.length > 1 && error instanceof NotDone && error.code === 'invalid') {
          // A value of the wrong type refuses the whole request, which must not fail its neighbours.
          const half = open.length >> 1;
          await this.#settle(open.slice(0, half));
          return this.#settle(open.slice(half));
        }
        open = open.filter((item) => !fail(item, error as TidewaterError));
      }
    }
  }
}

/** Returns whether that is the item's last word. */
function answer(item: Item, result: Result = { status: 'unknown' }): boolean {
  const { status, message = status } = result;
  if (status === 'unknown') return fail(item, new Unknown('unavailable', message));
  if (status === 'invalid' || status === 'quota_exhausted') return fail(item, new NotDone(status, message));
  item.resolve(result);
  return true;
}

function fail(item: Item, error: TidewaterError): boolean {
  item.mayBeDone ||= error instanceof Unknown;
  if (mayPass(error) && performance.now() < item.deadline) return false;
  item.reject(new (item.mayBeDone && error.code !== 'invalid' ? Unknown : NotDone)(error.code, error.message));
  return true;
}

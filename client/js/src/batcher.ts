import { setTimeout as sleep } from 'node:timers/promises';
import { NotDone, TidewaterError, Unknown } from './errors.js';
import { Fence, RESEND_MS_MAX } from './fence.js';
import { mayPass, type Nodes, pauseMs, type Result } from './nodes.js';
import { timer } from './timer.js';
import { outsideTraces } from './trace.js';
import type { Window } from './window.js';

const BATCH_ITEMS_MAX = 1000;

/** Of the whole body. A link that can carry the largest job in time can then carry a batch, and nginx allows this much. */
const BATCH_BYTES_MAX = 1 << 20;

/** Jobs that have one of these values in common must keep their order. */
const TIES = ['id', 'order_key', 'batch', 'after'];

/** A whole ID includes its job's order key, and starts with that key's length in bytes. */
const WHOLE_ID = /^~([0-9a-f]{2})[0-9a-f]{6}~(.+)/s;

/** Jobs go one batch at a time, which keeps them in order. */
const BATCHES_MAX = { jobs: 1, outcomes: 4 };

/** For an outcome that someone waits to see written. Each takes one of a node's connections. */
const HURRIED_BATCHES_MAX = 8;

/** A batch of outcomes that takes longer no longer counts, so that it holds up no renewal. */
const STRAGGLER_MS = 500;

/** A batch of jobs that has no answer after so long, and after the time that a thin link needs for it, is passed. */
const HUNG_MS = 1000;
const THIN_LINK_BYTES_PER_MS = 64;
const PASS_GRID_MS = 50;

interface Sending {
  /** With this, an outcome waits for no other batch. It is called once a socket has it. */
  written?: () => void;
  /** After so long with no result, a copy goes out beside it. */
  patienceMs?: number;
  /** What it adds to the backlog. */
  weight?: number;
}

interface Item extends Sending {
  json: string;
  serial: number;
  ties: unknown[];
  deadline: number;
  mayBeDone: boolean;
  /** By the calendar, which also counts the time for which the machine was suspended. */
  resendUntil: number;
  resolve(result: Result): void;
  reject(error: Error): void;
}

/** Sends an item at once when idle and in batches when busy, and again until its result is known. */
export class Batcher {
  readonly #waiting: Item[] = [];
  readonly #senders = new Set<Promise<void>>();
  readonly #open = new Map<Item, Promise<Result>>();
  readonly #fence: Fence | undefined;
  #expiry: NodeJS.Timeout | undefined;
  /** What became of the last try, if it failed. */
  #trouble: TidewaterError | undefined;
  /** Jobs that wait out this try, so that those of a stopped shard leave room for the others. */
  #held: Item[] = [];
  #wasAnswered = false;
  #taken = 0;
  #lastSerial = 0;
  /** The weight of the items that no node has answered for. One for a stopped shard soon counts no more. */
  backlog = 0;
  onLighter = () => {};

  constructor(
    private readonly nodes: Nodes,
    private readonly field: 'jobs' | 'outcomes',
    private readonly timeoutMs: number,
    private readonly window?: Window,
  ) {
    this.#fence = field === 'jobs' ? new Fence() : undefined;
  }

  send(value: object, { written, patienceMs, weight = 0 }: Sending = {}): Promise<Result> {
    const json = JSON.stringify(value);
    const deadline = performance.now() + this.timeoutMs;
    let item!: Item;
    const result = new Promise<Result>((resolve, reject) => {
      item = {
        json,
        serial: ++this.#lastSerial,
        ties: this.#fence ? tiesOf(value as Record<string, unknown>) : [],
        deadline,
        mayBeDone: false,
        resendUntil: Infinity,
        written,
        patienceMs,
        weight,
        resolve,
        reject,
      };
    });
    this.#waiting.push(item);
    this.backlog += weight;
    this.#open.set(item, result);
    if (this.#senders.size < (written ? HURRIED_BATCHES_MAX : BATCHES_MAX[this.field])) outsideTraces(() => this.#startSender());
    if (this.#fence && !this.#expiry) outsideTraces(() => this.#expire());
    const forget = () => {
      this.#open.delete(item);
      this.#discount(item);
    };
    result.then(forget, forget);
    return result;
  }

  /** Waits only for the items sent so far, since other workers may never stop sending. */
  async flush(): Promise<void> {
    await Promise.allSettled(this.#open.values());
  }

  /** Ends each job at its deadline, even amid a try. Nobody waits for an outcome, so those get a whole one. */
  #expire(): void {
    this.#expiry = undefined;
    for (const item of this.#open.keys()) {
      if (this.#giveUpIfLate(item)) continue;
      // Timers run before sockets are read, so a process that was busy first looks for the reply.
      this.#expiry = timer(() => setImmediate(() => this.#expire()), item.deadline - performance.now()).unref();
      return;
    }
  }

  #startSender(): void {
    // Starting after the caller's turn lets all that it sends share a batch.
    const sender: Promise<void> = Promise.resolve().then(async () => {
      for (let batch: Item[] = []; this.#fill(batch); batch = []) {
        if (this.window) await this.window.room();
        await (this.#fence ? this.#settle(batch) : this.#settleOrLeave(batch));
      }
      this.#senders.delete(sender);
    });
    this.#senders.add(sender);
  }

  #settleOrLeave(batch: Item[]): Promise<void> {
    return new Promise((goOn) => {
      let alarm = setTimeout(() => {
        goOn();
        // A proxy may have given the batch to a hung node, and the probes to others. The first answer counts.
        const patienceMs = Math.min(...batch.map((item) => item.patienceMs ?? Infinity));
        if (patienceMs < Infinity) alarm = timer(() => void this.#settle(batch), Math.max(0, patienceMs - STRAGGLER_MS));
      }, STRAGGLER_MS);
      void this.#settle(batch).then(() => {
        clearTimeout(alarm);
        goOn();
      });
    });
  }

  async #settle(batch: Item[]): Promise<void> {
    let open = await this.#tryAndPass(batch);
    for (let failures = 1; open.length > 0 || this.#held.length > 0; failures++) {
      await sleep(pauseMs(failures));
      if (this.#fence) open = this.#nextTry(open);
      const count = open.length;
      open = await this.#tryAndPass(open);
      if (open.length < count) failures = 0;
    }
  }

  /** While a try of jobs hangs, those that need not follow it go beside it. They keep their places in line until they have results. */
  async #tryAndPass(batch: Item[]): Promise<Item[]> {
    const oldest = batch[0];
    if (!this.#fence || !oldest) return this.#try(batch);
    const floor = Math.min(oldest.serial, this.#held[0]?.serial ?? Infinity);
    let isOut = true;
    let passing: Promise<Item[]> | undefined;
    const pass = async () => {
      // Once jobs have been given up, only a floor above them keeps a late copy from undoing a later job.
      while (isOut && this.#open.has(oldest)) {
        const others = this.#freeOf(batch);
        passing = this.#try(others, floor);
        if ((await passing).length === others.length) await sleep(others.length ? HUNG_MS : PASS_GRID_MS, undefined, { ref: false });
      }
    };
    const alarm = setTimeout(pass, HUNG_MS + batch.reduce((sum, { json }) => sum + json.length, 0) / THIN_LINK_BYTES_PER_MS);
    const again = await this.#try(batch);
    isOut = false;
    clearTimeout(alarm);
    await passing;
    return again;
  }

  /** A batch of waiting jobs that have no tie to this batch, or to any job that stays behind. */
  #freeOf(hung: Item[]): Item[] {
    const ties = new Set([...hung, ...this.#held].flatMap((item) => item.ties));
    const free: Item[] = [];
    let bytes = this.#bodyOf([]).length;
    for (let i = this.#taken, item = this.#waiting[i]; item && free.length < BATCH_ITEMS_MAX; item = this.#waiting[++i]) {
      if (item.mayBeDone || item.ties.some((tie) => ties.has(tie))) {
        for (const tie of item.ties) ties.add(tie);
      } else if (this.#open.has(item)) {
        bytes += bytesOf([item]);
        if (free.length > 0 && bytes > BATCH_BYTES_MAX) break;
        free.push(item);
      }
    }
    return free;
  }

  /** The oldest jobs go first, as shards forget what is below a batch. If a node has answered, they leave half to new ones. */
  #nextTry(again: Item[]): Item[] {
    const batch = [...again, ...this.#held].filter((item) => this.#open.has(item)).sort((a, b) => a.serial - b.serial);
    const share = this.#wasAnswered ? 2 : 1;
    let bytes = this.#bodyOf([]).length;
    const full = batch.findIndex((item, i) => {
      bytes += bytesOf([item]);
      return i > 0 && (i >= BATCH_ITEMS_MAX / share || bytes > BATCH_BYTES_MAX / share);
    });
    this.#held = full < 0 ? [] : batch.splice(full);
    this.#fill(batch);
    return batch;
  }

  /** The process may have stood still for so long that the shards have forgotten the earlier try. */
  #giveUpIfLate(item: Item): boolean {
    const late = performance.now() >= item.deadline || Date.now() >= item.resendUntil;
    if (late)
      item.reject(new Unknown('unavailable', `no try had a definite answer in time${this.#trouble ? `: ${this.#trouble.message}` : ''}`));
    return late;
  }

  /** Adds waiting items as far as they fit, and returns whether the batch has any. */
  #fill(batch: Item[]): boolean {
    const bytesMax = Math.min(BATCH_BYTES_MAX, (this.window?.size ?? Infinity) / 2);
    let bytes = bytesOf(batch) + this.#bodyOf([]).length;
    const heldTies = new Set(this.#held.flatMap((item) => item.ties));
    for (const item of this.#waiting.slice(this.#taken, this.#taken + BATCH_ITEMS_MAX - batch.length)) {
      if (item.ties.some((tie) => heldTies.has(tie))) {
        for (const tie of item.ties) heldTies.add(tie);
        this.#held.push(item);
        this.#taken++;
        continue;
      }
      bytes += Buffer.byteLength(item.json) + 1;
      if (batch.length > 0 && bytes > bytesMax) break;
      batch.push(item);
      this.#taken++;
    }
    if (2 * this.#taken >= this.#waiting.length) {
      this.#waiting.splice(0, this.#taken);
      this.#taken = 0;
    }
    return batch.length > 0;
  }

  /** Returns the items that are to be sent again. A batch that passes a hung one has that one's `floor`. */
  async #try(items: Item[], floor?: number): Promise<Item[]> {
    const batch = items.filter((item) => this.#open.has(item) && !(this.#fence && this.#giveUpIfLate(item)));
    // No batch may start above a job that is held.
    if (batch.length === 0 || (floor ?? (batch[0] as Item).serial) > (this.#held[0]?.serial ?? Infinity)) return batch;
    this.#wasAnswered = false;
    const sentAt = Date.now();
    let verdicts: (Result | TidewaterError)[];
    try {
      verdicts = await (this.window?.carry(bytesOf(batch), () => this.#post(batch)) ?? this.#post(batch, floor));
      this.#noteAnswered(batch, verdicts);
    } catch (thrown) {
      const error = thrown instanceof TidewaterError ? thrown : new Unknown('unavailable', String(thrown));
      // Earlier nodes refuse a floor.
      if (floor && error instanceof NotDone) return batch;
      if (batch.length > 1 && error instanceof NotDone && ['invalid', 'too_large'].includes(error.code)) {
        // A value of the wrong type, or a proxy's limit, refuses the whole request. Its parts may pass.
        const rest = batch.splice(batch.length >> 1);
        const open = await this.#try(batch);
        return open.length > 0 ? [...open, ...rest] : this.#try(rest);
      }
      verdicts = batch.map(() => error);
    }
    const now = performance.now();
    const open = batch.filter((item, i) => !this.#conclude(item, verdicts[i] as Result | TidewaterError, sentAt, now));
    const trouble = verdicts.find(mayPass) as TidewaterError | undefined;
    this.#trouble = trouble;
    // Each would otherwise get a try of its own, long after its time.
    for (let item = this.#waiting[this.#taken]; trouble && item && item.deadline <= now; item = this.#waiting[++this.#taken]) {
      item.reject(new Unknown('unavailable', trouble.message));
    }
    return open;
  }

  #noteAnswered(batch: Item[], verdicts: (Result | TidewaterError)[]): void {
    this.#wasAnswered = true;
    for (const item of batch) this.#discount(item);
    if (!this.window || verdicts.every(mayPass)) return;
    // The line moves, so those that wait in it lose no time.
    const deadline = performance.now() + this.timeoutMs;
    for (const item of this.#open.keys()) if (!item.mayBeDone) item.deadline = deadline;
  }

  #discount(item: Item): void {
    if (!item.weight) return;
    this.backlog -= item.weight;
    item.weight = 0;
    this.onLighter();
  }

  #bodyOf(batch: Item[]): string {
    return `{"${this.field}":[${batch.map(({ json }) => json)}]}`;
  }

  async #post(batch: Item[], floor?: number): Promise<(Result | TidewaterError)[]> {
    const body = this.#bodyOf(batch);
    const serials = batch.map(({ serial }) => serial);
    const headers = this.#fence?.headersFor(serials, batch.map(({ mayBeDone }) => mayBeDone).lastIndexOf(true) + 1, floor);
    const { results } = await this.nodes.post(`/v1/${this.field}`, body, undefined, {
      headers: headers && { ...headers, 'tidewater-trace': 'per-job' },
      heard: (reply) => this.#fence?.learn(reply['tidewater-time']),
      written: () => {
        for (const item of batch) item.written?.();
      },
    });
    if (results?.length !== batch.length) throw new Unknown('unavailable', 'the reply lacks a result for each item');
    return results.map(verdictOf);
  }

  /** Returns whether that is the item's last word. */
  #conclude(item: Item, verdict: Result | TidewaterError, sentAt: number, now: number): boolean {
    if (!(verdict instanceof TidewaterError)) {
      item.resolve(verdict);
      return true;
    }
    if (verdict instanceof Unknown) {
      item.mayBeDone = true;
      if (this.#fence) this.#fence.inDoubt = true;
      item.resendUntil = Math.min(item.resendUntil, sentAt + RESEND_MS_MAX);
    }
    if (!mayPass(verdict)) {
      item.reject(new (item.mayBeDone && verdict.code !== 'invalid' ? Unknown : NotDone)(verdict.code, verdict.message));
    } else if (now >= item.deadline) {
      item.reject(new Unknown(verdict.code, verdict.message));
    } else {
      return false;
    }
    return true;
  }
}

const bytesOf = (batch: Item[]): number => batch.reduce((sum, { json }) => sum + Buffer.byteLength(json) + 1, 0);

function tiesOf(job: Record<string, unknown>): unknown[] {
  const ties: unknown[] = TIES.flatMap((field) => job[field] ?? []);
  const [, keyBytes, rest] = WHOLE_ID.exec(String(job.id)) ?? [];
  if (keyBytes && rest) ties.push(Buffer.from(rest).toString('utf8', 0, Number.parseInt(keyBytes, 16)));
  return ties;
}

function verdictOf(result: Result): Result | TidewaterError {
  const { status, code = status, message = status } = result;
  if (['saved', 'duplicate', 'ok', 'stale'].includes(status)) return result;
  return status === 'invalid' || status === 'quota_exhausted' ? new NotDone(code, message) : new Unknown('unavailable', message);
}

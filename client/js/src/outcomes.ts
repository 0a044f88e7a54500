import { Batcher } from './batcher.js';
import type { Outcome } from './errors.js';
import type { Nodes, Result } from './nodes.js';
import { Window } from './window.js';

const BULKY_CHARS_MIN = 1000;

/** Enough to keep every sender busy. */
const BACKLOG_CHARS_MAX = 4 << 20;

/** The leases of that backlog are renewed over the same link, three times in each lease's length. */
const BACKLOG_RENEWALS_PER_S_MAX = 400;

/** Renewals wait behind these. */
const SMALL_BACKLOG_CHARS_MAX = 256 << 10;

/** A timeout that suits calls may end within one try at a silent node, and the job would then run again. */
const TIMEOUT_MS_MIN = 60_000;

/** Two thirds of a lease are left when an outcome is sent, so its copy is still in time. */
export const patienceFor = (leaseMs: number): number => leaseMs / 4;

const sizeOf = ({ result, result_base64, error, enqueue }: Outcome): number =>
  (result ?? result_base64 ?? error ?? '').length + (enqueue ? JSON.stringify(enqueue).length : 0);

/** The share of the backlog that one lease's renewals take up. */
const weightOfRenewals = (leaseMs: number): number => Math.floor((BACKLOG_CHARS_MAX * 3000) / (leaseMs * BACKLOG_RENEWALS_PER_S_MAX));

/** Whether it may wait for long, behind others of its size. */
export const isBulky = (outcome: Outcome): boolean => sizeOf(outcome) >= BULKY_CHARS_MIN;

/** Reports a client's outcomes. Bulky ones have a line of their own, so that they hold up no renewal. */
export class Outcomes {
  readonly #small: Batcher;
  readonly #bulky: Batcher;
  readonly #waiters = new Set<() => void>();

  constructor(nodes: Nodes, callTimeoutMs: number) {
    const timeoutMs = Math.max(callTimeoutMs, TIMEOUT_MS_MIN);
    this.#small = new Batcher(nodes, 'outcomes', timeoutMs);
    this.#bulky = new Batcher(nodes, 'outcomes', timeoutMs, new Window());
    for (const line of [this.#small, this.#bulky]) line.onLighter = () => this.#wakeIfRoom();
  }

  send(lease: string, leaseMs: number, outcome: Outcome, written?: () => void): Promise<Result> {
    const weight = sizeOf(outcome);
    return isBulky(outcome)
      ? this.#bulky.send({ lease, ...outcome }, { weight: Math.max(weight, weightOfRenewals(leaseMs)) })
      : this.#small.send({ lease, ...outcome }, { weight, written, patienceMs: patienceFor(leaseMs) });
  }

  /** Whether workers may take more jobs. If not, `wake` is called once they may. */
  hasRoom(wake: () => void): boolean {
    if (!this.#isFull()) return true;
    this.#waiters.add(wake);
    return false;
  }

  async flush(): Promise<void> {
    await Promise.all([this.#small.flush(), this.#bulky.flush()]);
  }

  #isFull(): boolean {
    return this.#bulky.backlog > BACKLOG_CHARS_MAX || this.#small.backlog > SMALL_BACKLOG_CHARS_MAX;
  }

  #wakeIfRoom(): void {
    if (this.#isFull()) return;
    for (const wake of this.#waiters) wake();
    this.#waiters.clear();
  }
}

/** The rest of the second is for getting the handler going. */
export const FRESH_MS = 750;

const JITTER_MS = 100;

/**
 * How lately a leased job is known to have been unfinished. No job may start over a second after its completion
 * or cancel was confirmed, so one that is not fresh is checked with the cluster first.
 */
export class Freshness {
  #until: number;
  #checksMs = [0, 0];
  #mayExpireAt: number;
  readonly #expiredAt: number;

  constructor(sentAt: number, startWithinMs = Infinity) {
    this.#until = sentAt + FRESH_MS;
    this.#mayExpireAt = sentAt + startWithinMs;
    this.#expiredAt = performance.now() + startWithinMs;
  }

  holds(): boolean {
    return performance.now() <= Math.min(this.#until, this.#mayExpireAt);
  }

  /** Whether its time to start is surely over, however quick its delivery was. */
  hasExpired(): boolean {
    return performance.now() > this.#expiredAt;
  }

  /** Three slow checks running show a way that allows no quicker, and jobs must still start. */
  checked(askedAt: number): void {
    this.#checksMs = [performance.now() - askedAt, ...this.#checksMs.slice(0, 2)];
    this.#until = askedAt + Math.max(FRESH_MS, Math.min(...this.#checksMs) + JITTER_MS);
    // A check that passed after that time shows that the delivery was sent later than was feared.
    if (askedAt >= this.#mayExpireAt) this.#mayExpireAt = this.#expiredAt;
  }
}

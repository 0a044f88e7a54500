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

  constructor(sentAt: number) {
    this.#until = sentAt + FRESH_MS;
  }

  holds(): boolean {
    return performance.now() <= this.#until;
  }

  /** Three slow checks running show a way that allows no quicker, and jobs must still start. */
  checked(askedAt: number): void {
    this.#checksMs = [performance.now() - askedAt, ...this.#checksMs.slice(0, 2)];
    this.#until = askedAt + Math.max(FRESH_MS, Math.min(...this.#checksMs) + JITTER_MS);
  }
}

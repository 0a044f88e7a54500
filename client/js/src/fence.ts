import { randomBytes } from 'node:crypto';

/** Shards remember a job for five minutes, and a try may take some of that to reach them. */
export const RESEND_MS_MAX = 180_000;

/** The headers by which shards know a job that they have seen before. See docs/reference/http.md. */
export class Fence {
  readonly #sender = randomBytes(8).toString('hex');
  #clockOffsetMs = Date.now() - performance.now();
  /** Whether any try has had no definite answer. */
  inDoubt = false;

  /** The serials ascend. None below the first, or below `floor`, awaits its result. Any of the first `resent` may have been saved. */
  headersFor(serials: number[], resent: number, floor?: number): Record<string, string> {
    const steps = serials.map((serial, i) => serial - (serials[i - 1] ?? 0));
    while (steps.length > 1 && steps.at(-1) === 1) steps.pop();
    return {
      'tidewater-sender': this.#sender,
      'tidewater-serials': (floor ? `${floor};` : '') + steps.join(),
      'tidewater-time': String(Math.round(performance.now() + this.#clockOffsetMs)),
      ...(this.inDoubt && { 'tidewater-resent': String(resent) }),
    };
  }

  /** Goes by the node's clock from now on. */
  learn(time: unknown): void {
    if (typeof time === 'string' && /^\d{1,15}$/.test(time)) this.#clockOffsetMs = Number(time) - performance.now();
  }
}

import { Worker } from 'node:worker_threads';
import type { Access } from './nodes.js';

export const BEAT_MS = 100;

/** A lease, and where its times are. */
export interface Cover {
  lease: string;
  extensionMs: number;
  times: Float64Array;
}

/** Places in a cover's times, which go by the main thread's `performance.now()`. */
export const LEASE_END = 0;
/** When renewals are to stop: 0 before the handler starts, and negative once its outcome is reported. */
export const COVER_END = 1;

export interface Setup {
  servers: readonly string[];
  access: Access;
  /** When the event loop last had a turn. */
  beat: Float64Array;
  originMs: number;
}

/** The same in every thread. */
export const sharedNow = (): number => Number(process.hrtime.bigint()) / 1e6;

const sharedTimes = (count: number) => new Float64Array(new SharedArrayBuffer(8 * count));

/** Has a thread renew leases while handlers block the event loop. It shares the fate of the process. */
export class Standby {
  readonly #beat = sharedTimes(1);
  #thread: Worker | undefined;
  #beating: NodeJS.Timeout | undefined;

  constructor(
    private readonly servers: readonly string[],
    private readonly access: Access,
  ) {}

  start(warn: (error: Error) => void): void {
    if (this.#beating) return;
    this.#beating = setInterval(() => this.#beat.fill(performance.now()), BEAT_MS).unref();
    const fail = (cause: unknown) => {
      this.#thread = undefined;
      warn(new Error(`leases will not be renewed while a handler blocks: ${cause}`));
    };
    const workerData: Setup = { servers: this.servers, access: this.access, beat: this.#beat, originMs: sharedNow() - performance.now() };
    try {
      this.#thread = new Worker(new URL('./standby-thread.js', import.meta.url), { workerData, execArgv: [] });
      this.#thread.on('error', fail).unref();
    } catch (cause) {
      fail(cause);
    }
  }

  /** Gives each lease its times. One message for a whole poll keeps short jobs cheap. */
  cover(leases: Omit<Cover, 'times'>[]): Cover[] {
    const all = sharedTimes(2 * leases.length);
    const covers = leases.map((each, i) => ({ ...each, times: all.subarray(2 * i, 2 * i + 2) }));
    if (covers.length > 0) this.#thread?.postMessage(covers);
    return covers;
  }

  close(): void {
    clearInterval(this.#beating);
    void this.#thread?.terminate();
  }
}

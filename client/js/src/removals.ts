import { setTimeout as sleep } from 'node:timers/promises';
import { BoundRequired, NotDone, Unknown } from './errors.js';
import { mayPass, type Nodes, pauseMs } from './nodes.js';

/** Well within the time for which a reply is awaited. */
const RUN_MS = 2000;
const WAIT_MS = 10_000;

/** A job as `GET /v1/jobs/{id}` gives it. */
export interface StoredJob {
  id: string;
  /** Names this very job, since an ID can be used again. */
  key: string;
  queue: string;
  type: string;
  state: string;
  /** Of a completed job. `result_base64` stands in its place for bytes that are not UTF-8. */
  result?: string;
  [field: string]: unknown;
}

export interface Selection {
  queue: string;
  type?: string;
  tenant?: string;
  /** The time of enqueue, or of death for a dead letter. */
  since?: Date;
  before?: Date;
}

/** Every try names the jobs that the call first saw, so one that arrives late removes no others. */
export class Removals {
  readonly #nodes: Nodes;
  readonly #timeoutMs: number;

  constructor(nodes: Nodes, timeoutMs: number) {
    this.#nodes = nodes;
    this.#timeoutMs = timeoutMs;
  }

  lookUp(id: string, scope: Record<string, string>): Promise<StoredJob | undefined> {
    return this.#ask<StoredJob>('GET', pathOf(id, scope), undefined, 'key', false).catch(ifNotFound);
  }

  async awaitEnd(id: string, scope: Record<string, string>, waitMs: number): Promise<StoredJob | undefined> {
    if (!(waitMs >= 0)) throw new NotDone('invalid', `waitMs must be a number from 0, got ${waitMs}`);
    const deadline = performance.now() + waitMs;
    let job = await this.lookUp(id, scope);
    for (let left = waitMs; job && !hasEnded(job) && left > 0; left = deadline - performance.now()) {
      job = await this.lookUp(id, { ...scope, key: job.key, wait_ms: `${Math.ceil(Math.min(left, WAIT_MS))}` });
    }
    return job;
  }

  async cancel(id: string, scope: Record<string, string>, key: string | undefined): Promise<boolean> {
    if (key !== undefined)
      return Boolean(await this.#ask('DELETE', pathOf(id, { ...scope, key }), undefined, 'key', true).catch(ifNotFound));
    for (;;) {
      const job = await this.lookUp(id, scope);
      if (!job || hasEnded(job) || job.key === key) return false;
      ({ key } = job);
      if (await this.cancel(id, scope, key)) return true;
    }
  }

  async removeAll(path: string, counted: 'purged' | 'deleted', selection: Selection): Promise<number> {
    const { queue, type, tenant, since = new Date(0), before, ...unknown } = selection;
    refuseUnknown(unknown);
    if (Number.isNaN(since.getTime() + (before?.getTime() ?? 0))) throw new NotDone('invalid', 'since and before must be valid dates');
    const bound = await this.#bound(path, counted, { queue, type });
    const jobs = { queue, type, tenant, from_ms: since.getTime(), to_ms: Math.min(bound, before?.getTime() ?? bound), run_ms: RUN_MS };
    let count = 0;
    let cursor: string | undefined;
    do {
      const reply: Record<typeof counted, number> & { cursor?: string } = await this.#ask(
        'POST',
        path,
        { ...jobs, cursor },
        counted,
        true,
        count > 0,
      );
      count += reply[counted];
      ({ cursor } = reply);
    } while (cursor);
    return count;
  }

  /** No job is as late as this `from_ms`, so a node that asks for no bound removes nothing. */
  async #bound(path: string, counted: string, names: object): Promise<number> {
    try {
      await this.#ask('POST', path, { ...names, from_ms: Number.MAX_SAFE_INTEGER, run_ms: 1 }, counted, false);
    } catch (error) {
      if (error instanceof BoundRequired) return error.toMs;
      throw error;
    }
    throw new NotDone('unsupported', 'the node runs a release before 0.3.0');
  }

  async #ask<T>(method: string, path: string, body: object | undefined, field: string, changes: boolean, begun = false): Promise<T> {
    const deadline = performance.now() + this.#timeoutMs;
    let mayBeDone = begun;
    for (let failures = 0; ; failures++) {
      try {
        return (await this.#nodes.post(path, JSON.stringify(body) ?? '', undefined, { method, isAnswer: (reply) => field in reply })) as T;
      } catch (error) {
        mayBeDone ||= changes && error instanceof Unknown;
        if (!mayPass(error) || performance.now() > deadline) {
          throw mayBeDone && error instanceof NotDone ? new Unknown(error.code, error.message) : error;
        }
      }
      await sleep(pauseMs(failures));
    }
  }
}

const hasEnded = ({ state }: StoredJob): boolean => ['dead', 'completed', 'cancelled'].includes(state);

/** A misspelt field would widen a removal. */
export function refuseUnknown(fields: object): void {
  const [misspelt] = Object.keys(fields);
  if (misspelt) throw new NotDone('invalid', `unknown field ${misspelt}`);
}

function ifNotFound(error: unknown): undefined {
  if (error instanceof NotDone && error.code === 'not_found') return undefined;
  throw error;
}

/** A URL would resolve an ID that is only dots. */
function pathOf(id: string, query: Record<string, string>): string {
  return `/v1/jobs/${/^\.\.?$/.test(id) ? `=${id}` : encodeURIComponent(id)}?${new URLSearchParams(query)}`;
}

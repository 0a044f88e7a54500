import { randomBytes } from 'node:crypto';
import { setTimeout as sleep } from 'node:timers/promises';
import { BoundRequired, NotDone, Unknown } from './errors.js';
import { ifNoSuchJob, tryJob } from './job-requests.js';
import { mayPass, type Nodes, pauseMs, type Reply } from './nodes.js';

/** Well within the time for which a reply is awaited. */
const RUN_MS = 2000;
const WAIT_MS = 10_000;

const TRIES_MAX = 9999;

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

interface Asking {
  deadline: number;
  changes?: boolean;
  /** Whether an earlier request of the call has changed something. */
  begun?: boolean;
  /** Names the request, so that its count includes the tries whose replies were lost. */
  step?: string;
}

/** Every try names the jobs that the call first saw, so one that arrives late removes no others. */
export class Removals {
  readonly #nodes: Nodes;
  readonly #timeoutMs: number;

  constructor(nodes: Nodes, timeoutMs: number) {
    this.#nodes = nodes;
    this.#timeoutMs = timeoutMs;
  }

  async awaitEnd(id: string, scope: Record<string, string>, waitMs: number): Promise<StoredJob | undefined> {
    if (!(waitMs >= 0)) throw new NotDone('invalid', `waitMs must be a number from 0, got ${waitMs}`);
    const deadline = performance.now() + waitMs;
    let job = await this.#lookUp(id, scope, this.#deadline());
    for (let left = waitMs; job && !hasEnded(job) && left > 0; left = deadline - performance.now()) {
      const part = Math.ceil(Math.min(left, WAIT_MS));
      job = await this.#lookUp(id, { ...scope, key: job.key, wait_ms: `${part}` }, this.#deadline() + part);
    }
    return job;
  }

  async cancel(id: string, scope: Record<string, string>, key: string | undefined): Promise<boolean> {
    const deadline = this.#deadline();
    if (key !== undefined) return await this.#delete(id, { ...scope, key }, deadline);
    for (;;) {
      const job = await this.#lookUp(id, scope, deadline);
      if (!job || hasEnded(job) || job.key === key) return false;
      ({ key } = job);
      if (await this.#delete(id, { ...scope, key }, deadline)) return true;
    }
  }

  async removeAll(path: string, counted: 'purged' | 'deleted', selection: Selection): Promise<number> {
    const { queue, type, tenant, since, before, ...unknown } = selection;
    const fromMs = since?.getTime() ?? 0;
    refuseUnknown(unknown);
    if (Number.isNaN(fromMs + (before?.getTime() ?? 0))) throw new NotDone('invalid', 'since and before must be valid dates');
    const { toMs: bound, cursor: start } = await this.#bound(path, counted, { queue, type });
    const runMs = Math.ceil(Math.min(RUN_MS, this.#timeoutMs / 4));
    const jobs = { queue, type, tenant, from_ms: fromMs, to_ms: Math.min(bound, before?.getTime() ?? bound), run_ms: runMs };
    const name = randomBytes(8).toString('hex');
    let steps = 0;
    let count = 0;
    let cursor = start;
    do {
      const options = { deadline: this.#deadline(), changes: true, begun: count > 0, step: `${name},${++steps}` };
      const reply: Record<typeof counted, number> & { cursor?: string } = await this.#ask(path, { ...jobs, cursor }, counted, options);
      count += reply[counted];
      ({ cursor } = reply);
    } while (cursor);
    return count;
  }

  /** No job is as late as this `from_ms`, so a node that asks for no bound removes nothing. */
  async #bound(path: string, counted: string, names: object): Promise<BoundRequired> {
    try {
      await this.#ask(path, { ...names, from_ms: Number.MAX_SAFE_INTEGER, run_ms: 1 }, counted, { deadline: this.#deadline() });
    } catch (error) {
      if (error instanceof BoundRequired) return error;
      throw error;
    }
    throw new NotDone('unsupported', 'the node gave no bound for the removal');
  }

  #deadline(): number {
    return performance.now() + this.#timeoutMs;
  }

  #lookUp(id: string, query: Record<string, string>, deadline: number): Promise<StoredJob | undefined> {
    return persist<StoredJob>(() => tryJob(this.#nodes, 'GET', id, query, deadline), { deadline }).catch(ifNoSuchJob);
  }

  async #delete(id: string, query: Record<string, string>, deadline: number): Promise<boolean> {
    return Boolean(await persist(() => tryJob(this.#nodes, 'DELETE', id, query, deadline), { deadline, changes: true }).catch(ifNoSuchJob));
  }

  #ask<T>(path: string, body: object, field: string, asking: Asking): Promise<T> {
    const { deadline, step } = asking;
    return persist((number) => {
      const headers = step ? { 'tidewater-step': `${step},${Math.min(number, TRIES_MAX)}` } : undefined;
      return this.#nodes.post(path, JSON.stringify(body), undefined, { deadline, headers, isAnswer: (reply) => field in reply });
    }, asking);
  }
}

async function persist<T>(attempt: (number: number) => Promise<Reply>, { deadline, changes = false, begun = false }: Asking): Promise<T> {
  let mayBeDone = begun;
  for (let failures = 0; ; failures++) {
    try {
      return (await attempt(failures + 1)) as T;
    } catch (error) {
      mayBeDone ||= changes && error instanceof Unknown;
      const pause = pauseMs(failures);
      const left = deadline - performance.now();
      if (mayPass(error)) await sleep(Math.max(0, Math.min(pause, left)));
      if (!mayPass(error) || pause >= left) {
        throw mayBeDone && error instanceof NotDone ? new Unknown(error.code, error.message) : error;
      }
    }
  }
}

const hasEnded = ({ state }: StoredJob): boolean => ['dead', 'completed', 'cancelled'].includes(state);

/** A misspelt field would widen a removal. */
export function refuseUnknown(fields: object): void {
  const [misspelt] = Object.keys(fields);
  if (misspelt) throw new NotDone('invalid', `unknown field ${misspelt}`);
}

import { NotDone } from './errors.js';
import { refuseUnknown } from './removals.js';
import type { Priority } from './run.js';
import { withTrace } from './trace.js';

export interface NewJob {
  type: string;
  payload?: string | Uint8Array;
  /** While a job with this ID is unfinished, enqueuing it again makes no second one. */
  id?: string;
  queue?: string;
  delayMs?: number;
  dueAt?: Date;
  expiresInMs?: number;
  ifRunning?: 'run_again';
  /** Within a type, tenants with due jobs take turns. */
  tenant?: string;
  priority?: Priority;
  /** A queue's jobs with one key start in the order in which they were saved, one at a time. */
  orderKey?: string;
  headers?: Record<string, string>;
  /** With `run_again`: further edits put it off no later than so long after the first that has not run. */
  maxDelayMs?: number;
  /** Makes it a batch's final job, which awaits so many parts. `Tidewater.batch` numbers them for you. */
  parts?: number | 'open';
  /** With `finished`, a final job runs however its parts ended. */
  after?: 'completed' | 'finished';
  partsTimeoutMs?: number;
  /** With `part`, makes it a part of the batch that has this handle. It then takes no `id`. */
  batch?: string;
  part?: number;
}

export interface Receipt {
  /** It includes any order key. */
  id: string;
  /** Both mean that the job is saved. */
  status: 'saved' | 'duplicate';
  /** The handle of a final job's batch. */
  batch?: string;
}

/** The job as the HTTP API takes it. */
export function formOf(id: string | undefined, job: NewJob): object {
  const { id: _, type, queue, payload, delayMs, dueAt, expiresInMs, ifRunning, orderKey, tenant, priority, headers, ...rest } = job;
  const { maxDelayMs, parts, after, partsTimeoutMs, batch, part, ...unknown } = rest;
  refuseUnknown(unknown);
  const numbers = {
    delay_ms: wholeMs('delay_ms', delayMs),
    due_at_ms: wholeMs('due_at_ms', dueAt?.getTime()),
    expires_in_ms: wholeMs('expires_in_ms', expiresInMs),
    max_delay_ms: wholeMs('max_delay_ms', maxDelayMs),
    parts_timeout_ms: wholeMs('parts_timeout_ms', partsTimeoutMs),
    parts: typeof parts === 'number' ? finite('parts', parts) : parts,
  };
  // JSON would write a Map or a Headers as an empty object.
  const pairs = headers && Symbol.iterator in Object(headers) ? Object.fromEntries(headers as unknown as Map<string, string>) : headers;
  const body = payload instanceof Uint8Array ? { payload_base64: Buffer.from(payload).toString('base64') } : { payload };
  const options = { tenant, priority, if_running: ifRunning, order_key: orderKey, after, batch, part };
  return { id, type, queue, headers: withTrace(pairs), ...options, ...numbers, ...body };
}

function wholeMs(name: string, value: number | null | undefined): number | undefined {
  return value === undefined || value === null ? undefined : Math.ceil(finite(name, value));
}

function finite(name: string, value: number): number {
  // JSON would write it as null, which counts as absent.
  if (!Number.isFinite(value)) throw new NotDone('invalid', `${name} must be a number, got ${value}`);
  return value;
}

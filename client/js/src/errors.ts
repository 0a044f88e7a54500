import { inspect } from 'node:util';

/** A node refuses an outcome with a longer wait. */
const WAIT_MS_MAX = 10 * 366 * 86_400_000;

export class TidewaterError extends Error {
  /** The ID of the job that was being enqueued, if one was. */
  jobId: string | undefined;

  constructor(
    readonly code: string,
    message: string,
  ) {
    super(message);
    this.name = new.target.name;
  }
}

/** The call had no effect. */
export class NotDone extends TidewaterError {}

/** The refusal of a bulk removal that has no end, with the one to use. */
export class BoundRequired extends NotDone {
  constructor(
    message: string,
    readonly toMs: number,
    /** Leaves out the shards that had no say in it. */
    readonly cursor?: string,
  ) {
    super('bound_required', message);
  }
}

/** The call may have taken effect. Enqueue again with `jobId`. */
export class Unknown extends TidewaterError {}

/** An outcome as the HTTP API takes it, less its lease. */
export interface Outcome {
  action: 'complete' | 'fail' | 'extend' | 'release';
  error?: string;
  retry_in_ms?: number;
  permanent?: boolean;
  lease_ms?: number;
  precedes_start?: boolean;
  result?: string;
  result_base64?: string;
  enqueue?: object[];
  settle_if_refused?: boolean;
}

/** Thrown by a handler to say what becomes of its job. Anything else that it throws is retried by the policy. */
export class JobFailure extends Error {
  private constructor(readonly outcome: Outcome) {
    super(outcome.error);
  }

  /** The job is retried after this wait, if it has an attempt left. */
  static retryIn(ms: number, error: string): JobFailure {
    return new JobFailure({ action: 'fail', error: textOf(error), retry_in_ms: waitOf(ms) });
  }

  /** The job becomes a dead letter. */
  static permanent(error: string): JobFailure {
    return new JobFailure({ action: 'fail', error: textOf(error), permanent: true });
  }

  /** The job waits this long, and is charged no attempt. */
  static snooze(ms: number): JobFailure {
    return new JobFailure({ action: 'release', retry_in_ms: waitOf(ms) });
  }
}

const textOf = (error: unknown): string => (typeof error === 'string' ? error : error === undefined ? '' : inspect(error));

function waitOf(ms: number): number {
  const wait = Math.min(Math.max(0, Math.ceil(ms ?? NaN)), WAIT_MS_MAX);
  // JSON would write it as null, which is no wait at all.
  if (Number.isNaN(wait)) throw new NotDone('invalid', `the wait must be a number, got ${ms}`);
  return wait;
}

export { type ClientOptions, type NewJob, type Receipt, type Scope, Tidewater } from './client.js';
export { JobFailure, NotDone, TidewaterError, Unknown } from './errors.js';
export type { Selection, StoredJob } from './removals.js';
export type { Handler, Job, Priority } from './run.js';
export type { Worker, WorkerOptions } from './worker.js';

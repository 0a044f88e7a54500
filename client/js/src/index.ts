export type { BatchWriter } from './batch-writer.js';
export type { BulkHandler } from './bulk.js';
export { type ClientOptions, type Scope, Tidewater } from './client.js';
export { JobFailure, NotDone, TidewaterError, Unknown } from './errors.js';
export type { NewJob, Receipt } from './new-job.js';
export type { Selection, StoredJob } from './removals.js';
export type { Handler, Job, Priority, Progress } from './run.js';
export type { Handlers, Worker, WorkerOptions } from './worker.js';

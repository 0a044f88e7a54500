# Handlers that are cut short, hang or compute

Three faults had one cause: the worker took whatever a handler did, or failed to do, for the job's own result.

## A shutdown

`close()` interrupted the handlers and reported the `InterruptedException` as a failure, so one SIGTERM made dead letters of 16 jobs of 16 that had
no retries. Releasing only on that exception would not do, since interrupted code throws `ClosedByInterruptException`, an SQL error, or whatever
its own `catch` makes of them. So the worker notes why it cut a run short, and that reason decides. A handler that returned still completed its job, which [was a mistake](bugs/java-cut-short-completes.md).
One that ignores the interrupt is released after two seconds too. It may then overlap with its next run, as it would have when its lease expired.

## A handler that will not end

Four jobs that hung, retried five times each, took all 16 slots of a worker, which logged nothing and ran none of 100 good jobs.

| Option | Against it |
|---|---|
| Keep the slot, and stop the worker when all are stuck | `slots` stays exact, but an application that never calls `join()` is then without a worker for good |
| Free the slot, without limit | Threads and their locks pile up until the process dies of something that hides the cause |
| Free the slot, and stop at 64 stuck threads | Built. The job's error and the log hold the thread's stack, which is what finds the bug |

The lease used to end at `max_run_ms` exactly, so the worker's own report raced with the expiry, and the error said only "the lease expired".
It now lasts two seconds more.

## Virtual threads

A virtual thread that computes keeps its carrier. With as many such handlers as cores, quick jobs waited for one to end, and
`HandlersTest` would wait for ever. The scheduler's size is a property of the whole process, which a library should not set. Moving a type to platform
threads once it is seen to compute needs a thread's CPU time, which a virtual thread does not have, and comes too late for the first jobs.

So handlers run on pooled platform threads. For 64 tasks at a time that each sleep a millisecond, on four cores of a busy machine, three runs
cost 35 to 36 µs of CPU a task, against 9 to 16 on virtual threads. That is small beside any handler that blocks, and `executor(...)` brings the old way back.
Past 4,096 running handlers the pool overflows to virtual threads, so that a worker with 50,000 slots still starts.

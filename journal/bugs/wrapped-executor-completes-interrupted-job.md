# An interrupted Java handler completed its job behind a plain `Executor`

**Found by** an independent, model-run attempt to break [java-cut-short-completes](java-cut-short-completes.md). A pool behind a wrapper was shut down, and 8 of 8 handlers that restored the flag and returned completed their jobs.

**Cause.** The flag counted only if the executor was an `ExecutorService` that said it was shut down.

**Fix.** A handler that returns with the flag set never completes its job.

**Cost.** Where the worker cannot see a shutdown, that uses an attempt. A release would loop for ever on a handler that always leaves the flag set.
A handler that swallows another thread's interrupt still completes its job, as nothing is left to see.

**Test.** `HandlersTest.anInterruptFromElsewhereFailsTheAttempt`.

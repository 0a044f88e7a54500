# A Python handler's forked children survived SIGTERM, and the worker hung

**Found by** an independent, model-run test of the clients. Under `run_until_signalled()`, a handler never left `with multiprocessing.Pool()`.

**Cause.** A forked child inherited the worker's signal handlers, so `terminate()` only stopped the child's copy of the worker.

**Fix.** A fork puts the earlier handlers back in the child. That alone leaves a race, as Python drops a signal that arrives before then, so the two signals are blocked across the fork. It costs nothing.
Node.js and Java start children by `exec`, which resets handlers.

**Test.** `ConformanceRuntimesTest.theChildrenOfAPythonHandlerCanBeTerminated`.

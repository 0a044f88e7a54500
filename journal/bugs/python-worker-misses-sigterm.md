# A busy Python worker sometimes ignored SIGTERM

**Found by** an independent, model-run test of the clients: 6 of 376 went on taking jobs.

**Cause.** The main thread waited with no timeout. If another thread takes a signal, Python only sets a flag, and the handler waits for the main thread to wake.

**Fix.** `join` and `close` wake ten times a second.

**Test.** `ConformanceRuntimesTest.aPythonWorkerStopsThoughAnotherThreadTakesTheSignal`.

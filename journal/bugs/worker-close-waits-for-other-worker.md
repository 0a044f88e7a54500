# Closing one Python or Node.js worker waited for the client's other workers

**Found by** an independent, model-run test of the clients.

**How it showed.** An idle worker with a grace of 1 s took 14 s to close in Python and 29 s in Node.js, until another worker's backlog was nearly gone. `run_until_signalled` seemed to ignore SIGTERM.

**Cause.** A client's workers share one batcher of outcomes, and `flush` waited until that was empty.

**Fix.** `flush` waits for the items that were sent before the call, as in Java.

**Cost.** A set entry for each open item. It was not measured.

**Test.** `HttpWorkerCloseTest`, whose node answers a batch only once the next has come. Both clients failed before.

# Java's `flush()` returned before the last enqueue had its result

**Found by** an independent, model-run test of the clients, on real processes.

**How it showed.** Every job was refused at its queue's quota, yet 1,813 to 2,522 of 3,000 futures showed no failure when `flush()` had returned.

**Cause.** Results and flushes are completed from one queue of callbacks. `InFlight` put the flush there before the last result, and went round the queue when nothing was open.

**Fix.** A flush joins the queue behind the results. That covers timeouts, invalid jobs and reports too.

**Test.** `EnqueuesTest.aFlushEndsOnlyAfterEveryResultIsGiven`.

# A Node.js worker failed a quick job if the next handler blocked

**Found by** an independent, model-run test of [an earlier fix](node-blocking-handler-outruns-its-limit.md). No release has it.

**How it showed.** Three of five jobs whose handler had one `await`, and no I/O, died for outrunning `max_run_ms`.

**Cause.** The worker gave a handler one microtask to end in before it called the next, whose time was then charged to both.

**Fix.** Each start waits until no microtask is left. All workers of a process share that line, as one reply can wake several.

**What it leaves.** The limit is in elapsed time, so a handler that awaits a timer or I/O is still made late by another that blocks.

**Test.** `ConformanceRuntimesTest.aNodeHandlerThatBlocksPastItsLongestRunFailsOnlyItsOwnJob`, whose quick handler now awaits 50 times, failed before.

# A Node.js handler that blocks from its start can expire half done

**Open.** **Found by** an independent, model-run attempt to break [the renewal at a job's start](bug-started-job-expires.md). The process was killed 2 s into 3 s of synchronous work, and the job became an `expired` dead letter, four times of four.

**Cause.** The renewal that tells of the start is only queued when the handler is called, and a handler that blocks keeps it from being sent.

**Considered, not built.** Awaiting the renewal first. A failover would then let the job start after its deadline.

**Test.** `ConformanceTest.aNodeHandlerThatBlocksAtOnceHasToldOfItsStart`, which is expected to fail.

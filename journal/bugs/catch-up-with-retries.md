# A returning node fetched every status when a few had changed

**Found by** an independent, model-run test of real nodes.

**How it showed.** A million delayed jobs waited, and some 140 failed while a node of 512 MB was away for ten seconds. It then ran out of heap at every start.

**Cause.** It was sent the status of every job, as in [the split that never ended](split-with-retries.md), and [did not count them](restart-replays-errors.md) against its memory.

**Fix and cost.** See those two. Counting them ended the crash, and the node was ready in 21 s. With only the changes sent, it was ready in 8 s. Each figure is from one run.

**Test.** `ChangedStatusesTest.aReturningReplicaFetchesTheFewThatFailed`.

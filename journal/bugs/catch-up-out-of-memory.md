# A returning node ran out of heap as it caught up

**Found by** an independent, model-run test of real nodes.

**How it showed.** A node of 512 MB that had missed 1.5 million delayed jobs with long IDs died at each start.

**Cause, fix and cost.** See [the restart that replayed errors](restart-replays-errors.md).

**Test.** `ReplayMemoryTest.aReturningNodeAppliesABacklogWithinItsMemory`.

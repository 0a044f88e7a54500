# A node that started with its clock ahead dropped its finished jobs

**Found by** the reference model, in a storm of the simulator.

**How it showed.** A look-up found nothing for a job that had completed 7.3 s earlier, under a `keep_finished_ms` of 8 s. A node had restarted meanwhile with its clock an hour ahead, and now led the shard.

**Cause.** Until a starting node has heard from its peers, its time is the machine's. Consensus waits for that, but the store did not. Its first tick deleted every table that had expired by the wrong clock.
The table of fences forgets by the same clock, so a checkpoint in that moment would also have lost the last starts of slow rates.

**Fix.** Both go by `Clock.passedMillis`, which is 0 until the time is agreed.

**Test.** `ClusterTimeTest.aNodeThatStartsWithItsClockAheadKeepsItsFinishedJobs`, and the one after it.

# After an accepted loss, jobs that were cancelled while they ran came back

**Found by** an independent, model-run test of [an earlier fix](log-damage-undoes-completions.md): all 60 purged jobs ran again.

**Cause.** Such a job keeps its record, as `Ending`, until its run is over. Only finished records counted.

**Fix.** `Ending` counts too, from the old log and the old index. The first try missed that the index files it among remembered IDs.

**Cost.** The shard first waits for a read of those status rows. The job goes at once, so its order key does not wait for the cancelled run.

**Test.** `LostFinishesTest.aJobThatWasCancelledWhileItRanStaysAway`, whose two cases failed before.

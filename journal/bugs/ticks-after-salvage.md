# After a salvage, every past tick made its job again

**Found by** an independent, model-run test of schedules: 41 of 41.

**Cause.** A shard that started again empty had no notes of its ticks, and so began at each schedule's first.

**Fix.** An only copy opens with the notes in its old log or index, so ticks that fell due while it was down are made once. If neither has them, it starts a second before the log's last job.
With no such job, or with several copies that were all lost, it starts from now.

**Cost.** In that last case the ticks of the outage are skipped.

**Test.** `DamagedIndexTest.eachTickStillMakesExactlyOneJob`.

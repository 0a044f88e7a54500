# A merge leaves out results, and does not count them

**Open. Found by** reading. It is the price of [an earlier fix](merge-shows-older-result.md).

**How it shows.** A merge takes no record of a finished job from before the queue last ended a job without one, or from before an upgrade or a restore. Shards know queues by one of 4,096 hashes for this, so a busy queue also keeps out the records of any that shares its hash. Nothing says how many were left out. The backup still has them, and a restore brings them.

**Not tried.** A row for each queue by name, within a bound, and a count in the merge's reply.

**Test.** `MergeTest.aResultIsMergedThoughAnotherQueueFinishesJobsWithoutRecords`, which is expected to fail.

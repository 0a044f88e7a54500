# A backup under load left a hole in an order key's line

**Closed.** After its eighth round, `backup` now names the keys that it could not check, and exits 1.

**Found by** an independent, model-run test of order keys and backups.

**How it showed.** A worker completed edits 1 and 2 of 30 keys during a backup. The restored cluster ran 1 and then 3, so the older edit overwrote the newer.

**Cause.** A backup reads from old jobs to new. Job 1 was copied, and job 2 finished before its page was read.

**Fix.** Unfinished jobs with order keys wait in a temporary file, and are looked for again from the newest back (`BackedUpLines`). One that has gone is left out, and one that has died is copied as dead. Marks at the end of the file were rejected, as an upload is restored while workers run.

**Cost.** Those jobs are read twice, and need up to twice their size in temporary space.

**Test.** `BackupTest.aKeyWhoseJobsFinishDuringTheBackupHasNoHole`.

**What that left.** A job that was redriven meanwhile stayed in its old place, and so did every message that had gone from a queue with an SQS `RedrivePolicy`. Both could still make a hole. Now they are left out, and what carries on for them is copied at the end: a redriven job by its ID, and moved messages by reading the policy's target queues again, each after its sources (`MoveTargets`). So those queues are read twice. `BackupTest.aGroupHasNoHoleThoughItsMessagesMayHaveMoved` shows it.

**What that left in turn.** If the policies formed a loop, no order of reading was sure to find a moved message, so the old copy was kept, with its hole. Two leads of a tester proved true as well. A message that moved to another queue and back was [in neither](backup-misses-message-moved-back.md). And a redriven job that finished before it was sought was left out, while those ahead of it stayed.

Now a backup asks each shard at the start where its later jobs will begin, and seeks successors by reading from there, in all queues at once. The shard follows moves during such a reading, so the policies no longer matter and `MoveTargets` is gone. Afterwards it checks again each line that has gained a job, and each line of the same key that has lost its last. That repeats until no job has left.

**Cost.** Each round reads the jobs that were saved since the backup began, and below cluster format 6 all jobs.

**Tests.** In `BackupTest`: `norHasOneInALoopOfQueues` and `aKeyHasNoHoleThoughItsRedrivenJobFinishesBeforeItIsFound`.

**The limit.** There are at most eight rounds, so that a message which never stops moving cannot hold up the backup. What the last one finds is kept unchecked.

In `BackedUpLinesTest.aKeyWhoseJobsMoveEightTimesIsNamedAndNoOther` the backup has edits 1 and 3, and says so.

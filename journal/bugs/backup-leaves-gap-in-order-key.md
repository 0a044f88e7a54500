# A backup under load left a hole in an order key's line

**Found by** an independent, model-run test of order keys and backups.

**How it showed.** A worker completed edits 1 and 2 of 30 keys during a backup. The restored cluster ran 1 and then 3, so the older edit overwrote the newer.

**Cause.** A backup reads from old jobs to new. Job 1 was copied, and job 2 finished before its page was read.

**Fix.** Unfinished jobs with order keys wait in a temporary file, and are looked for again from the newest back (`BackedUpLines`). One that has gone is left out, and one that has died is copied as dead. Marks at the end of the file were rejected, as an upload is restored while workers run.

**Cost.** Those jobs are read twice, and need up to twice their size in temporary space.

**Test.** `BackupTest.aKeyWhoseJobsFinishDuringTheBackupHasNoHole`.

**What that left.** A job that was redriven meanwhile stayed in its old place, and so did every message that had gone from a queue with an SQS `RedrivePolicy`. Both could still make a hole. Now they are left out, and what carries on for them is copied at the end: a redriven job by its ID, and moved messages by reading the policy's target queues again, each after its sources (`MoveTargets`). So those queues are read twice. `BackupTest.aGroupHasNoHoleThoughItsMessagesMayHaveMoved` shows it.

**Still open.** If the policies form a loop, no order of reading is sure to find a moved message. There the old copy is kept, as a hole is better than a loss. `BackupTest.norHasOneInALoopOfQueues` is expected to fail.

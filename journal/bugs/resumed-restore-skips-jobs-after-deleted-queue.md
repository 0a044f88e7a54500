# A restore that a merge finished skipped jobs, if the source had deleted an SQS queue

**Found by** an independent, model-run test of backups. A restore of 40,000 jobs stopped at the quota. `restore --merge` then exited 0, and 100 jobs of another queue were missing.

**Cause.** Since [e2e06249](merge-imports-queue-deletion.md) a merge left out the IDs that a deletion had freed, and a plain restore did not. Jobs are numbered after that step, and shards note a restore's progress by number. So the merge took unsent jobs for restored ones, and sent finished ones again. No release had this bug.

**Fix.** Every restore leaves those IDs out. A shard ignores them by the same rule, so nothing else changes.

**Cost.** None.

**Test.** `BackupTest.itGoesOnAtTheRightJobThoughADeletedQueueHadFreedIds`.

# A backup under load left a hole in an order key's line

**Found by** an independent, model-run test of order keys and backups.

**How it showed.** A worker completed edits 1 and 2 of 30 keys during a backup. The restored cluster ran 1 and then 3, so the older edit overwrote the newer.

**Cause.** A backup reads from old jobs to new. Job 1 was copied, and job 2 finished before its page was read.

**Fix.** Unfinished jobs with order keys wait in a temporary file, and are looked for again from the newest back (`BackedUpLines`). One that has gone is left out, and one that has died is copied as dead. One that was redriven meanwhile is kept, or it would be lost. Marks at the end of the file were rejected, as an upload is restored while workers run.

**Cost.** Those jobs are read twice, and need up to twice their size in temporary space.

**Test.** `BackupTest.aKeyWhoseJobsFinishDuringTheBackupHasNoHole`.

**Still open.** In a queue with an SQS `RedrivePolicy`, a message that has gone may have moved under another ID. It is kept, so a hole remains possible there. Closing it takes a shard that can export backwards.

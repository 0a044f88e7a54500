# One SQS call before a merge cost the queue its attributes

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A producer sent one message to a new cluster before `restore --merge`. The queue then lacked the backup's delay, retention and `RedrivePolicy`.

**Cause.** The send had added the label `sqs:Used`, and a merge took all labels for one setting, which the cluster keeps.

**Fix.** Labels are merged one by one, unless either side's queue is deleted.

**Test.** `BackupTest.aMergeSuppliesTheLabelsThatAQueueLacks`, which failed before the fix.

**What that left.**

- The label of the delay also marks a queue as created, so `CreateQueue` and `SetQueueAttributes` set it to 0, which won over the backup's. A delay that nobody named is now stored as `00`. Every release reads that as 0, and a merge takes it for missing. A second label was rejected: a node of 0.3.0 would leave it in place when it set a delay. A 0 that is stored already counts as set. `BackupTest.aDelayThatNobodySetGivesWayToTheBackups` shows it.
- The merge was refused, because the backup's shorter retention would apply to the cluster's one message. A retention deletes nothing. Like `retry_ms`, which was never refused, it says when a message that keeps failing becomes a dead letter. So that refusal is gone (`BackupTest.aMessageThatCameFirstDoesNotKeepOutTheBackupsRetention`).

# One SQS call before a merge cost the queue its attributes

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A producer sent one message to a new cluster before `restore --merge`. The queue then lacked the backup's delay, retention and `RedrivePolicy`.

**Cause.** The send had added the label `sqs:Used`, and a merge took all labels for one setting, which the cluster keeps.

**Fix.** Labels are merged one by one, unless either side's queue is deleted.

**Test.** `BackupTest.aMergeSuppliesTheLabelsThatAQueueLacks`, which failed before the fix.

A bare `CreateQueue` sets a delay of 0. The cluster keeps that, and the merge says so.

The find's script now stops at the merge, which is refused as the manual says: the backup's retention would apply to the cluster's new message, so the operator must set it first.

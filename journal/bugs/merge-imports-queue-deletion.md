# A merge brought the other cluster's DeleteQueue, and completed jobs ran again

**Found by** an independent, model-run test of backups and merges. After a merge, all eleven repeats of completed jobs were saved.

**Cause.** A deletion is recorded in labels, which a merge took for missing settings. `sqs:LastDeletedAt` then freed every ID of the cluster's own from before that time.

**Fix.** A merge removes all labels of deletions from the backup's policies. It also leaves out the backup's remembered IDs that those deletions had freed, which would otherwise be held again.

**Test.** `BackupTest.aMergeBringsNoDeletionOfAQueueNorTheIdsThatItFreed`.

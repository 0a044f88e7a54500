# A restore stored expiries in a cluster of format 2

**Found by** reading, in an independent, model-run test of upgrades.

**Cause.** Only an enqueue checked the format. A node that was rolled back could not have read such jobs.

**Fix.** The leader refuses them, and the check of a backup says so before anything changes.

**Test.** `MergeTest.aJobWithAnExpiryIsRefusedBeforeItsFormat`, `BackupTest.aBackupWithAnExpiryIsRefusedWholeBeforeItsFormat`.

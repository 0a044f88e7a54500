# A merge overwrote live policies, and so deleted dead letters

**Found by** an independent, model-run test.

**How it showed.** A backup had a `keep_dead_ms` of 5 s, and the cluster one of 30 days. A merge deleted all 50 of the cluster's dead letters, and loosened an order key and a `concurrency`.

**Cause.** A merge replaced policies, limits and schedules with the backup's, and kept only pauses. Any restore also copied another cluster's progress in `tidewater.restore`.

**Fix.** A merge only fills gaps (`PolicyMerge`), and is refused if one side's setting would cut short the other's jobs. Skipping the policies of queues in use was rejected: after a disaster, producers may come first, and the restored jobs would run with no limits. Progress is not copied. The merge names the settings that differ, and sets each policy only if it is still as it was checked. The order in which they are set cannot matter, as a queue's short `keep_dead_ms` is refused while the queue has any job.

**Cost.** Some merges need a policy to be set first, and a backup's smaller policies no longer make room in a merge.

**Tests.** In `BackupTest`: `aMergeOnlyAddsSettings`, `aMergeIsRefusedIfOneSideWouldDeleteTheOthersLetters`, `theProgressOfARestoreStaysInItsCluster`.

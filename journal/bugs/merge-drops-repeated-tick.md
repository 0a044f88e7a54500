# A merge deleted a saved job that had the ID of a completed tick

**Found by** an independent, model-run test of the plan for a disaster.

**How it showed.** Five ticks completed in the old cluster. After the restore they were enqueued again by ID in the new one. The old cluster's backup was merged, and none of the five ran or became a dead letter.

**Cause.** `Kin.isCompletedBy` took a job for a tick by its ID, and did not ask whether a schedule had made it.

**Elsewhere.** `Kin.relationOf` left out such a job of the backup, whatever its payload.

**Fix.** Only a schedule has a job fall due in the past, at its tick's time. A tick's completion now ends only a job that shows this. A job of the backup must show it too, or have the schedule's payload. Nothing new is stored.

**Rejected.** Keeping whatever was enqueued after the completion. A restored cluster makes its missed ticks late, so all of those would run twice.

**Cost.** That time is forgotten once a job begins, and no longer matches if the schedule's delay is changed. Such a tick is now kept, and can run although the other cluster has completed its own copy.

**Still open.** A repeat that is in the backup, with the schedule's very payload, is left out if this cluster knows the tick's completion. Telling both cases apart for good takes a stored mark on a schedule's jobs.

**Tests.** In `MergeTest`: `aJobWithTheIdOfACompletedTickIsKept` and `aTickThatCompletedElsewhereDoesNotRun`. Expected to fail: `alsoIfItIsInTheBackupWithTheSchedulesPayload` and `aTickThatFailedHereAndCompletedElsewhereDoesNotRun`.

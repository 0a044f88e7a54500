# A merge deleted a saved job that had the ID of a completed tick

**Closed**, with all that it left, by [an import only adds](../import-only-adds.md). The rest describes the design before that.

**Found by** an independent, model-run test of the plan for a disaster.

**How it showed.** Five ticks completed in the old cluster. After the restore they were enqueued again by ID in the new one. The old cluster's backup was merged, and none of the five ran or became a dead letter.

**Cause.** `Kin.isCompletedBy` took a job for a tick by its ID, and did not ask whether a schedule had made it.

**Elsewhere.** `Kin.relationOf` left out such a job of the backup, whatever its payload.

**Fix.** Only a schedule has a job fall due in the past, at its tick's time. A tick's completion now ends only a job that shows this. A job of the backup must show it too, or have the schedule's payload. Nothing new is stored.

**Rejected.** Keeping whatever was enqueued after the completion. A restored cluster makes its missed ticks late, so all of those would run twice.

**Cost.** That time is forgotten once a job begins, and no longer matches if the schedule's delay is changed. Such a tick is now kept, and can run although the other cluster has completed its own copy.

**What that left.** A repeat in the backup with the schedule's very payload was still left out. A tester's lead added that ticks ran twice under `keep_finished_ms` once a schedule's payload had changed.

**Second fix.** From cluster format 6 a tick's job is stored with [a lineage of its own](../tick-lineage.md), the same in every cluster. The test of the payload is gone, and the past due time serves only for earlier ticks.

**Still open.** A tick that was made below format 6 cannot be told from a producer's job once it has begun. It is kept, and may run twice. `MergeTest.alsoOnceThatTickHasBegun` is expected to fail.

**Tests.** In `MergeTest`: `aJobWithTheIdOfACompletedTickIsKept`, `alsoIfItIsInTheBackupWithTheSchedulesPayload`, `aTickThatFailedHereAndCompletedElsewhereDoesNotRun`, `norDoesABegunOneWhoseScheduleHasChangedAndGone` and `norOneWhoseRecordLiesBehindARepeats`.
`BackupTest.aTickThatTwoClustersMadeIsOneJob` enqueued its ticks as a producer, and so demanded this very bug. Schedules now make them.

# A merge ran a finished job again if its payload had been replaced

**Found by** an independent, model-run test of the fixes for replaced jobs, remembered IDs and restores. It could also run an old payload after a newer one had completed.

**Cause.** A merge knows a job by its time of enqueue. A stand-in had the first payload's, and a backup has the newest's.

**Fix.** A stand-in has both. The newest alone would not do: a salvage brings the first record too, which would then become a dead letter of a job that had completed.

**Cost.** A second read of the index when a spilled, replaced job completes under `remember_ms`.

**Tests.** `MergeTest.aJobGivesWayToALaterPayloadThatHasCompleted` and `aReplacedJobThatIsRememberedAsCompletedIsLeftOut`.

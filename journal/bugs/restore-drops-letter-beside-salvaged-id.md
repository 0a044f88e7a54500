# A restore dropped a dead letter beside a salvaged remembered ID

**Closed**, with all that it left, by [an import only adds](../import-only-adds.md). The rest describes the design before that.

**Fixed in part. Found by** an independent, model-run test of salvage.

**How it showed.** 20 jobs completed on two disks that were then lost. After `accept-risk` they ran again and died. One disk turned up, and the letters rightly stayed. A plain restore of a backup had none of them.

**Cause.** Since the fix for [found-disk-deletes-job-by-expired-id](found-disk-deletes-job-by-expired-id.md), the salvage spared the letter but still added the completion's stand-in. A restore takes a letter beside such a stand-in for completed.

**Fix.** `Merger.keepsOut` leaves the stand-in out beside a letter that it would have ended, as beside an unfinished job.

**Cost.** The lost completion does not hold the ID. Only the letter does, by its own time of death.

**What stays.** A shard can still come to hold a job's letter and a sign of its completion, and a restore then leaves the letter out. Its payload has completed once.

- The job died on the lost disk, and completed since under `keep_finished_ms`. The salvage adds the letter. Leaving it out would drop data, and the other fix is a change to restores.
- A further model-run test saw it in 15 of 414 pairs of histories, against 17 at c47a851a. It also hits the salvaged letter of a job that only waited on the lost disk, and needs only `remember_ms`.
- By reading, a salvaged record of a completion does the same to a letter or a job that the shard holds. That was not run.

**Tests.** `LateSalvageTest.aLostCompletionTakesNoLetterOutOfALaterRestore` failed before. `aRestoreKeepsALostLetterOfAJobThatHasCompletedSince` is expected to fail. On real nodes the restore now gives all 20.

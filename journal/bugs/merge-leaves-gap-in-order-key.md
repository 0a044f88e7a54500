# A merge ran a key's older job again, and left out the newer

**Closed**, with all that it left, by [an import only adds](../import-only-adds.md). The rest describes the design before that.

**Found by** an independent, model-run test on real processes.

**How it showed.** A restored cluster completed edits 1 and 2 of a key. The old cluster's backup was merged when only edit 2 was still recorded or remembered. The key ran 1, 2, 1.

**Cause.** A completed job was left out without asking whether an earlier one of its key had just come back.

**Fix.** A shard's reply names the lines to which it has added a job, and the restore says so with later jobs of those lines, which then run too. A resend gets the same answer from the sender's mark, even if the first job has run by then.

**Rejected.** Looking at the line itself. With workers, the first job may be gone before the second arrives. And under a `key_concurrency` over 1, an earlier job may wait there without having come back.

**Cost.** Past 8,192 keys, a restore keeps their hashes in a temporary file.

**Tests.** In `MergeTest`: `aCompletedJobRunsAgainBehindOneThatHasComeBack` and `butNotBehindOneThatWasLeftOut`.

**What that left.** If a merge was cut short between the two jobs, the one that finished it knew of the first only while that still waited. A shard's note of a part now has a bit for each job that joined a line, from cluster format 6. That is up to 512 bytes a note. `MergeTest.alsoOnceThatJobHasRun` shows it.

Taking every job that an earlier run has sent to have come back was rejected. A job that completed between the two runs would then run again, behind later ones.

**Still open.** A shard keeps notes of 64 parts, of up to 4,096 jobs each. If the first job lies further back than that, the gap remains. `MergeTest.alsoManyPartsLater` and `alsoIfItWasCutShortBelowFormatSix` are expected to fail.

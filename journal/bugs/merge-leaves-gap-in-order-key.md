# A merge ran a key's older job again, and left out the newer

**Found by** an independent, model-run test on real processes.

**How it showed.** A restored cluster completed edits 1 and 2 of a key. The old cluster's backup was merged when only edit 2 was still recorded or remembered. The key ran 1, 2, 1.

**Cause.** A completed job was left out without asking whether an earlier one of its key had just come back.

**Fix.** A shard's reply names the lines to which it has added a job, and the restore says so with later jobs of those lines, which then run too. A resend gets the same answer from the sender's mark, even if the first job has run by then.

**Rejected.** Looking at the line itself. With workers, the first job may be gone before the second arrives. And under a `key_concurrency` over 1, an earlier job may wait there without having come back.

**Cost.** Past 8,192 keys, a restore keeps their hashes in a temporary file.

**Tests.** In `MergeTest`: `aCompletedJobRunsAgainBehindOneThatHasComeBack` and `butNotBehindOneThatWasLeftOut`.

**Still open.** If a merge is cut short between the two jobs, the one that finishes it knows of the first only while that still waits. `MergeTest.alsoOnceThatJobHasRun` is expected to fail.

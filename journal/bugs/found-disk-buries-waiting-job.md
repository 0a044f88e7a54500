# A lost disk that turned up replaced waiting jobs with their old dead letters

**Found by** an independent, model-run test of salvage.

**How it showed.** 50 jobs died, were redriven and died again on two disks that were then lost. They waited again after `accept-risk`, and repeats were told `duplicate`. When one disk turned up, all 50 became dead letters, which `keep_dead_ms` deleted at once.

**Cause.** Only a salvaged letter changed no job. A job that was dead on the old disk went the way of a merge, where a redriven job is a later stage and supersedes the earlier.

**Fix.** The fix for [found-disk-deletes-job-by-expired-id](found-disk-deletes-job-by-expired-id.md) already spared the job, but left two faults. A job that was edited before the loss got a letter of its own payload. And the letter of a later edit stayed an ordinary one, which [took the job's place in a restore](restore-drops-job-beside-salvaged-letter.md).
Such a letter now goes through `Merger.takeLetter`, like any salvaged one.

**Cost.** The letter of a later edit counts as salvaged, though it keeps its error. It does not age out.

**Tests.** In `JobBesideLetterTest`, `keepDeadTakesNoJobWithALetterThatTurnsUp` failed before both fixes, and the edited cases of `aLetterOfTheVerySameJobChangesNothing` also between them. On real nodes all 50 now run, with and without `keep_dead_ms`.

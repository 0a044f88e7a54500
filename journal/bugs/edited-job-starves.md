# A job that was edited often never started

**Found by** an independent, model-run test of `run_again`.

**How it showed.** A job that was 21st in line and edited twice a second had not run after 100 jobs that came behind it.

**Cause.** Each edit made the dispatcher give the job back. It was pulled again only when the buffer ran low, and went to the end.

**Fix.** The dispatcher pulls at once as many jobs as it gave back, and puts a replaced job in its place by due time. An expiry no longer moves the job back at its shard either.

**Not done.** The place in line alone is not enough, by reasoning: with several edits to a turn, the job would be away whenever a slot came free.

**Cost.** One small pull for each edit of a buffered job.

**Test.** `EditedJobTest.itKeepsItsPlaceInLineHoweverOftenItIsEdited`.

## Edits that are faster than a read (K91)

Found by reading. A pull dropped a job that had changed while it was read. With an edit every 10 ms and reads of 30 ms, an idle poller got nothing for as long as the edits went on.

**Fix.** A pull keeps the payloads that its jobs are given meanwhile, up to its own size, and sends the newest. `EditedJobTest.itStartsThoughEditsComeFasterThanItCanBeRead` shows it.

Among busy workers such a job is still away for part of the time, so it can miss some turns. Replacing it in the dispatcher's buffer would need credit for each edit, and was not built.

## Again, behind young jobs

The same reproduction failed at 078c51e7: the job ran after 71 later ones, and not at all after 110, against none on 18d105af.

**Cause.** Each shard [streams its young jobs](../young-jobs.md) in one run, and the dispatcher put each run at the end of its line. A slow worker then ran all of one shard's jobs before another's older ones. The edited job looked for its place only within the last run.

**Fix.** Pushed jobs are merged by due time. The search begins at the job that was merged last, so a run takes one pass. Merging only pushed jobs was not enough, as pulls arrive between the runs.

**Test.** `EditedJobTest.itAndTheOthersKeepTheirOrderWhenShardsSendYoungJobsInRuns`.

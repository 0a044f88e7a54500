# After cluster time is set back, a backlog has no age, and can stall

**Open. Found by** an independent, model-run test on a real node, whose clock was stepped back an hour and then accepted.

**How it showed.** 116 jobs that no worker took had no age, and the dashboard said "Keeping up". The second job of an order key counted as delayed once its turn came. An open dashboard kept its old incidents and showed no rates.

**Cause.** A job with no delay is due at its enqueue time, which now lies in the future. Nothing stored says on which side of the command a time was taken.

**Fixed.** The page starts afresh when time goes back. The command and the manual say what it does to saved jobs.

**Narrowed.** The command now refuses to set the time back while any job is due or running, or while the counts are incomplete. `--force` overrides that, as a cluster that started far ahead may never be empty.
The check is the command's own, since a node accepts the clocks without the control group and so has no cluster's counts. So Java's `acceptClocks` does not make it, and it misses a job that is saved or falls due just after the count.

**An attempt that failed.** [The patch](time-set-back-hides-backlog.patch) makes an undelayed job due when it gets its key's turn, and ages a lane from when its first job was seen to be dated in the future.
Its 30 lines pass both tests that are expected to fail, but none of five wider ones, which the patch also has:

| After a step back of an hour | With the patch |
|---|---|
| A job that had got its turn before, after a restart | Does not run |
| A job whose lease had ended before, after a restart | Does not run |
| A job that has waited 60 s before and 12 s since | Is 12 s old |
| A job that has waited 60 s since, 5 s after a restart | Is 5 s old |
| A job that a dispatcher has fetched ahead | Has no age |

The last could be mended in the same way. The others need a stored mark of which times were taken before the step, so the patch would only have hidden the bug from its tests.

**Weighed on paper only.**

| Option | Against it |
|---|---|
| Add the shift to the age of a job whose due time is in the future | Once that time comes round again, the job looks like a new one, and its age falls to 0 |
| Treat a job as due if its due time is its enqueue time | The index orders jobs by due time alone, and the ages stay wrong |
| Close such a gap by running cluster time at half speed | Every wait doubles meanwhile, and a cluster that started a year ahead would need two |
| Rewrite every job's times | A pass over the whole backlog, which must survive failovers and splits |

**Tests.** Two of `TimeSetBackTest` are expected to fail. `AcceptClocksTest` has the rule for the refusal.
On three real nodes, in one run, the command refused beside a due job, went on with `--force`, and went on by itself beside only a delayed job.

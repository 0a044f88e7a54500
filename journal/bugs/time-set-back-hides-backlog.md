# After cluster time is set back, a backlog had no age, and could stall

**Fixed. Found by** an independent, model-run test on a real node, whose clock was stepped back an hour and then accepted.

**How it showed.** 116 jobs that no worker took had no age, and the dashboard said "Keeping up". The second job of an order key counted as delayed once its turn came. An open dashboard kept its old incidents and showed no rates.

**Cause.** A job with no delay is due at its enqueue time, which now lies in the future. Nothing stored says on which side of the command a time was taken.

**Fixed.** The page starts afresh when time goes back. The command and the manual say what it does to saved jobs.

**Narrowed.** The client refuses to set the time back while any job is due or running, or while the counts are incomplete. At first only the command did, and `--force` overrode it, as a cluster that started far ahead may never be empty.
But that is just the cluster whose jobs would then stall for longest, and a gap does no such harm. So the option is gone, and Java's `acceptClocks` makes the check too. A node cannot, as it accepts the clocks without the control group.

**What that left.** A job that is saved or falls due between the count and the step, which is a round trip, and that no worker then takes. Its age is too low, and it can stall.

**A second attempt that failed** marked a type's age as unknown where the statistics date its oldest due job in the future. But `Lane.oldestDueAtMillis` reports no such date, so nothing was marked. If it did, the mark would still end when the job's time came round again.
Calling every age from before the step's old time unknown would be exact, but would hide the ages of a cluster that was a year ahead for a year.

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

**The last fix** removes the race, and leaves the ages alone. `ClockStep` closes the cluster as a restore does, waits out the second that counts may lag, counts, steps, waits until every node that answers has followed, and opens it.
A step back therefore needs the control group, which a step forward still does not.

**The bare request.** That guard was all in the client, and the node stepped for any `AcceptClocks`. The command itself sent one whenever it saw no gap backward, so a step of the clocks just then passed too. Forward, it ended a job's delay of half an hour at once.
The node now decides (`ClockSteps`), by the step that it is about to take. It goes back only in a cluster that is closed and has been counted, and forward only for a request that says waits may end early.

Counting before a step forward too, and refusing while any job is unfinished, was weighed on paper. No count has the remembered IDs or the shards' memory of resends, which would still end early. And one job that is delayed for a month would keep the gap open, which past 15 minutes refuses signed SQS requests.

**Tests.** `ClockStepTest` replaces the two of `TimeSetBackTest` that stood for a job saved in the gap. `AcceptClocksTest` has the rule for the refusal. `SteppedClocksTest.aBareRequestMovesNothing` has the node's.

# After cluster time is set back, a backlog has no age, and can stall

**Open. Found by** an independent, model-run test on a real node, whose clock was stepped back an hour and then accepted.

**How it showed.** 116 jobs that no worker took had no age, and the dashboard said "Keeping up". The second job of an order key counted as delayed once its turn came. An open dashboard kept its old incidents and showed no rates.

**Cause.** A job with no delay is due at its enqueue time, which now lies in the future. Nothing stored says on which side of the command a time was taken.

**Fixed.** The page starts afresh when time goes back. The command and the manual say what it does to saved jobs.

**Not fixed.** These were weighed on paper, and none was built.

| Option | Against it |
|---|---|
| Add the shift to the age of a job whose due time is in the future | Once that time comes round again, the job looks like a new one, and its age falls to 0 |
| Treat a job as due if its due time is its enqueue time | The index orders jobs by due time alone, and the ages stay wrong |
| Close such a gap by running cluster time at half speed | Every wait doubles meanwhile, and a cluster that started a year ahead would need two |
| Rewrite every job's times | A pass over the whole backlog, which must survive failovers and splits |

**Tests.** Two of `TimeSetBackTest` are expected to fail.

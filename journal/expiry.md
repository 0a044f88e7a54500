# Expiry without scans

Checking a job when it reaches a worker keeps it from running, but a type that is paused or has no worker would keep its stale jobs, and their disk, for ever.
So the shard must find them. The options were weighed on paper, and only the last was built.

| Option | Against it |
|---|---|
| Look at the head of each type's line | It works for a policy. But one job with a longer expiry, or one old retry, hides all behind it |
| An index by deadline | A third row for each job, and a policy that is set later would have to write them all |
| A timer job beside each job | Twice the jobs, in every count |
| In memory, the earliest deadline of each block of 256 job numbers | A block is read whole when its time comes. A new leader must read the jobs that can expire once |

The blocks cost about three bits a job, and nothing while no job can expire. A bitmap in each spill file marks the jobs with an expiry of their own, so a new leader reads
only those, and the types whose policies have one. A policy's expiry is not copied into its jobs, which therefore keep the fast path, and it applies to a backlog that exists already.

A job that a dispatcher holds may be starting, and only the dispatcher knows. It gives back what is overdue before each round of starts, and the shard decides only for jobs
that no dispatcher holds. A pull that meets an overdue job expires it there, so a drain never reads the payloads of an hour of stale jobs.

Should a retry expire too? "Has not started" was taken at its word. A job that has run may have done half its work, and its retry schedule already says when to give up.

## A lease that costs no attempt

A fault run (`chaos` seed 385413, at b09bb417) saw 4 of 34,711 jobs with an expiry start at attempt 1, up to 680 ms late, in one poll soon after all nodes had restarted. No client had seen an earlier lease.
The log of that moment was gone, so the path is inferred. In one shard the two late jobs were older than jobs that the same dispatcher had handed out a second before, and a lease is recorded after a second.
A client silently releases what a poll's slower dispatcher sends it, and so does a dispatcher whose deliveries were lost.

A status has one time. Recording a lease overwrote the due time with the lease's end, and a release then made the job due "now", with a whole new life. Leases that were lost together were worse, as such jobs never expired.
`ExpiryTest` showed both. The simulator's `EXPIRES_ON_TIME` judges only a job's first delivery, so it does not see a second one.

| Option | Against it |
|---|---|
| Put the old due time back at the release | It must be stored all the same, and a status in the past may lie behind a relay's cursor |
| Count from the enqueue | It is wrong after a delay, a snooze or a new payload |
| Keep the time that the expiry counts from beside the due time (chosen) | A few bytes in each recorded lease of a first attempt. They are kept with no expiry too, since a policy may come later |

The shard cannot tell a lease that never arrived from one whose worker was stopped half way. So the rule is the one that a user can see: a job can expire until it has used an attempt. One that was cut short becomes a dead letter, and can be redriven.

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

# How a merge knows a tick

Two clusters with one schedule each make a tick's job, and a merge must take those for one job. A producer may also use a tick's ID, as the plan for a disaster tells it to, and that job must be kept. Three fixes guessed which was which, and each [lost a job](bugs/merge-drops-repeated-tick.md) or [ran one twice](bugs/merge-reruns-recorded-ticks.md).

| Option | Verdict |
|---|---|
| The ID alone, or with the schedule's payload | Drops a producer's repeat, and fails once the schedule is changed or deleted |
| A due time in the past | Drops nothing, but is forgotten when the job begins. Kept for ticks from below format 6 |
| A new flag on the job | Stand-ins and records would each need it, and a merge a second set of rules |
| A stored `Lineage` that depends only on the tick's time and type | Chosen |

A lineage already passes through redrives, edits, stand-ins, records and backups, so the merge's rules need no word about such ticks. The type is part of it, so that two unrelated schedules with one name lose no job.

A tick that is made in doubt, after its shard's loss, gets none. It would keep out the real job if a salvage found that.

**Cost.** A lineage in each tick's job and record. A tick that is dead here now keeps out the other cluster's waiting copy, as any job does.

# The relay: cursors, rounds and a passive dispatcher

## A backlog as two cursors

A type's waiting jobs must be found in order with no memory for each. Options, costed on paper:

- **An index row for each job by type.** Uniform, but three keys a job on three replicas. At the spike's 11 to 13 us a key, that is
  more than the whole CPU target.
- **A bitmap of sequence numbers for each type.** No disk, but with 4,000 interleaved types it comes to 3 to 5 bytes a job.
- **One row for up to 64 jobs of a type in one file**, and a row each only for jobs that have a status. Built.

So a lane has one cursor over plain jobs by number and one over timed jobs by due time. Nothing is ever "put back": a job that
returns from a dispatcher rewinds a cursor, and the bitmaps filter what the rescan finds.

## Any anomaly opens a new round

Credit, holds, pulls and outcomes could each have had its own acknowledgement and resend. Instead both sides number their messages.
A gap or a silence ends the round, and the next one opens with the dispatcher listing what it holds. A lost connection, a restarted
dispatcher, a new leader and a recall all take that one path.

## A pause is not a backlog

On real nodes a 230 ms stall of enqueues was followed by waits of 750 ms for healthy types. The model showed the same once its shards paused and
its reads were slow (`Workloads.strained`: pauses of up to 300 ms, a p99 of 665 ms). Three things added up.

| What happened | Change | Healthy p99 in the model |
|---|---|---|
| The first pull that left anything behind held the type, so all its traffic then went through pulls | Only the dispatcher holds a type | 482 ms |
| What was committed at once outran the credit, and a thousand types each needed pulls of four jobs, then eight | Up to twice the credit waits in line at the relay, payloads in hand | 14 ms |
| In 8 MB, a held type's pulls barely matched its arrivals, and it stayed 15 s behind (`Workloads.takeover`) | A pull ends a hold unless it is repeated, which it is not for a type that has run dry | |

The third lets fresh jobs pass old ones, but only where workers would otherwise idle. The line takes only jobs of up to a sixteenth of the credit: with
larger ones it stood until the next heartbeat, since the dispatcher did not see the credit as low. A line of references, loaded when credit comes,
would need no memory but a read; it was not built.

Pulls of jobs that are under 2 s late also have their own threads. They had queued behind backlogs, and behind the reads for a replica that catches up.
Limiting the backlog's open pulls instead was rejected on paper: a recovery of 4,000 types needs thousands of pulls a second.

## A million jobs due at once

With three nodes and the generator on one 8-core machine, a million reminders drained in 11 to 14 s beside 45,000 jobs/s. Other types waited 245 to 570 ms at p99 in four runs, but
so did enqueues, nearly: the machine was out of CPU. The guess was that 40 open pulls of 512 jobs stood in line ahead of them. With at most 2,048 jobs asked of a shard,
the p99 was 439 ms, against 245 in the run after it, so that was dropped. In a profile the largest single cost, at 15%, was the checkpoint reading each finished job's status row.

## The dispatcher owns nothing

If the control group chose a queue's dispatcher, losing a node would cost a control election, then detection, then 3,000 workers
reconnecting, against a budget of 1.5 s. Instead each shard feeds the first dispatcher that answers, and workers are already
subscribed at the first two. The cost is a second idle connection for each worker.

When a silent dispatcher is written off has its own entry: [slow-nodes.md](slow-nodes.md).

# What small machines carry

These runs ask [the questions that one machine cannot answer](cost-of-size.md#questions-for-many-machines). Each is a single run, with payloads of 2 to 8 KB and default settings, and all but the last had every job checked off. None of those lost or refused a job.

The machines are virtual, and their network is a tunnel on their own cores, with a round trip of 2 ms. It costs about as much CPU as a server does. Neighbours stole 0.1 to 0.3 of a core on average, and a whole core from some machine much of the time.

## The machines' share of the tail

A bare program with the same replication and syncs ran first, on the same machines, in teams of three at the same rate for each. It has no elections, spills or slot policy, and met no fault.

| Servers | Jobs a second for each | Enqueue p50 of each team, ms | p99 |
|---|---|---|---|
| 6 of two cores | 1,667 | 5, 12 | 13, 34 |
| 27 of two cores | 1,667 | 5 to 12 | 13, 17, 19, 20, 23, 36, 37, 39, 45 |
| 6 of four cores, with three copies of the program on each | 9,375 | 6 to 12 | 20 to 39 |

On the first six it ran afterwards, as the first try was misconfigured. **So even the bare design misses a p99 of 25 ms there** in about half of its teams.

## The product

Latencies are ranges over windows of 10 s, in ms.

| Commit and cluster | Phase | Enqueue p99 | Worst healthy wait | A server's cores |
|---|---|---|---|---|
| fb47ce7f, 6 of two cores, 10,000 jobs/s | Calm | 26 to 35 | 93 | 0.31 to 0.44 |
| | Slow database | 28 to 31 | 1,288 | 0.4 |
| | A server killed | 101 | 1,101 | 0.53 |
| | Recovery | 113 to 382 | 3,053 | 0.55 |
| 5c7f0391, 27 of two cores, 45,000 jobs/s | Calm | 27 to 83 | 447 | 0.38 to 0.64 |
| | Slow database | 54 to 483 | 5,498 | 0.5 to 0.6 |
| | A server destroyed and removed | 113 to 870 | 3,572 | 0.5 to 0.65 |
| | A zone cut off and back | 340 to 2,936 | 9,521 | |
| | Three servers joined | 54 to 1,695 | 7,525 | 0.5 |
| | Recovery | 71 to 503 | **23,468** | 0.5 to 0.65 |
| 9ae42abf, 6 of four cores, 56,250 jobs/s from 3,000 producers | Calm | 68 to 1,449 | 9,155 | 1.0 to 1.2 |
| | Slow database, and a server killed | 60 to 3,175 | 9,521 | 1.1 to 1.5 |
| | Recovery and repair | 161 to 4,345 | **32,117** | 1.2 to 1.4 |

Two-core servers now keep up with the load, which those of 18101d19 did not. **All three runs miss their limits on latency,** and by far more than the machines explain.

## What the logs showed

These are readings of the logs beside the timeline, not experiments.

| Finding | Evidence |
|---|---|
| A beat of 8 ms is too long | The first run's calm median was 12 ms, with most of each core idle. It is now at most 4 |
| Relieving a slow node did more harm than the node | In the calm of the third run, one relief came with the p99's rise from 68 to 1,449 ms, and was taken back 3 s later. The second run had 29 |
| The planner took a recovery's start for calm | [It moved and split shards](one-plan.md#wrong-guesses), and cold newcomers led them |
| A node took shards before it gave any up | After the third run's repair, one led four for a while |

## Do the remedies work?

Each was shown only in simulation, which has no neighbours and no tunnel. So the second run is repeated at 4f5bd4a1, on a new seed. Fewer than 27 servers would not have its zone's worth of teams.

| One run each, on different machines | 5c7f0391 | 4f5bd4a1 | Limit |
|---|---|---|---|
| The bare program's p99 by team, ms | 13 to 45 | 12 to 33 | |
| Enqueue p99; p99.9 | 753; 2,226 | 170; 791 | 25; 100 |
| Healthy wait p99; the worst type's | 1,079; 3,551 | 239; 2,017 | 100; 1,000 |
| Worst healthy wait | 23,468 | 9,521 | |
| Reliefs | 29 | 4 | |
| Moves; splits in the recovery | 18; 4 | 5; 0 | |
| Jobs saved; lost; extra runs | 20,892,508; 0; 49 | 20,889,981; 0; 25 | |

The remedies went in together, so this does not say what each gained. **It still fails.** The run lasts 470 s, and the hour was not run. Nor were 48 servers, as six missed the limits at their load.

| What remains | Enqueue p99 | Worst healthy wait |
|---|---|---|
| No fault, and no leader moves | 31 to 76 | 1,018 |
| Two teammates were relieved at once | 544 | 8,803 |
| The server was destroyed | 161, and the slowest 837 | 3,302 |
| The zone was cut off; while it was; when it came back | 636; 109 to 196; 1,393 | 6,690; 1,059; 3,572 |
| Shards moved in the recovery, which the planner allows for a node that lags | 174 | 9,521 |
| The newcomers got their share after it | 65 | 6,690 |

So seconds of waiting now come only where shards change leader or place. Why a change takes so long here, and not in simulation, is the next question.

## The whole hour

The question: do 27 two-core servers carry the whole hour, with 39 million jobs on disk, and do cost and latency stay level as the backlog grows?
Eight minutes cannot show that, and one machine has neither the disk nor the cores. The limits on latency will be missed, as above.

It ran once at 3c76bc47, on seed 22238. The bare program's p99 by team was 14 to 47 ms. A server was destroyed at 1,680 s, and 44 s later the machine of another was lost, which was not planned.

**All 205,284,817 saved jobs finished. None was lost or refused, and 21 ran an extra time.** The database was fully used throughout, and the backlog drained at its limit.

| Seconds | Phase | Enqueue p50; p99, ms | Healthy wait p99; worst, ms | A server's cores |
|---|---|---|---|---|
| 0 to 1,500 | Slow database, with 9 reliefs | 9; 42 to 63 | 50 to 74; 5,287 | 0.47 to 0.52 |
| 1,500 to 1,800 | Two servers lost and repaired | 10; 138 | 174; 15,244 | 0.51 |
| 1,800 to 2,400 | 25 servers | 10; 52 to 60 | 63 to 74; 1,288 | 0.52 |
| 2,400 to 3,000 | A zone cut off for 130 s, and back | 11; 161 | 221 to 248; **33,402** | 0.47 to 0.53 |
| 3,000 to 3,600 | Three servers joined | 10; 60 to 65 | 74 to 86; 6,432 | 0.51 to 0.56 |
| 3,600 to 4,500 | Recovery, at 97,000 jobs/s | 10 to 13; 56 to 71 | 63 to 89; 1,834 | 0.46 to 0.61 |

Those are windows of 300 s. Cost and latency stayed level as the backlog grew. A job took about 290 µs before the faults, where 18101d19 took 526 on four-core servers in another run. A node's resident memory peaked at 3.3 GB, mostly heap that the collector had grown.

**It fails its limits.** The enqueue p99 missed in all seven of the workload's windows, and the healthy wait's in the two with faults. [The worst waits](calm-failover.md) lay at nodes with too many shards.
The 50 rare `audit` types also waited 2,288 s at p90, against 10. That was [a bug in the sharing of slots](bugs/running-types-keep-the-slots.md), which the shorter runs had not checked for.

## After the hour

Do the remedies for what the hour showed shorten the waits? The eight minutes ran twice more, on one set of machines and seed 21835. The bare p99 was 14 to 36 ms in eight teams, and 157 in one.

| | 888079c9, with paced repairs | Without them, and with the fix for `audit`: the code of 89e891f8 | Limit |
|---|---|---|---|
| Enqueue p99; p99.9, ms | 483; **41,946** | 260; 1,255 | 25; 100 |
| Healthy wait p99; the worst type's | 1,756; **58,528** | 372; 3,466 | 100; 1,000 |
| Worst healthy wait | 126,737 | 27,454, as the zone returned | |
| `audit` wait p90 | Not checked | 4,155 | 10,000 |
| Jobs lost; extra runs | 0; 2,089 | 0; 43 | |

In the first run a repair was still going when the zone was cut off, so its shard had no majority for that minute. Pacing [was reverted](calm-failover.md#reverted).
The second is **no better than 4f5bd4a1** on other machines, which had 170 and 239 ms. So the other remedies have shown no gain here.

## Ten times the load

Do 48 servers of four cores keep up with 450,000 jobs a second, though six missed the limits at their share? **No.** It ran once, with the code of 89e891f8 and seed 13524, from 3,000 producers to 30,000 workers on 48 more machines. The database slowed from 50 to 80 s, and a server was killed at 64 s.

| Offered, jobs/s | Enqueue p50; p99, ms | Finished a second | Busy cores of a server's machine; the server's own |
|---|---|---|---|
| 100,000, on cold nodes | 12; 204 | 99,000 | 1.7; 0.8 |
| 250,000 | 15; 248 | 248,000 | 2.1; 0.8 |
| 450,000, before the slowdown | 636 to 1,507; 6,000 to 20,000 | 345,000 to 452,000 | 2.8; 1.3 |
| 450,000, in the recovery | 805 to 1,695; over 1% not confirmed | Up to 576,000 | 2.7; 1.2 |

Some shards fell ever further behind, and 143,873 jobs were unfinished when the run ended. The generators were saturated too, with a lag of up to 229 ms, so the run does not show the servers' own limit. The bare program gave no figures there, and we did not find out why.
**This run was not checked off.** `bench merge` was still looking up the unfinished jobs after five minutes, and the machines were given back.

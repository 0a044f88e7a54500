# What a key's turn costs

[Order keys](order-keys.md) had two problems. A million cold keys drained at 19% of the plain rate, and the first run of `brownout-keyed-short.json` at scale 1 left 148,160 jobs at its end.
No step that was kept has been timed by itself, three times. The figures are single runs unless they say otherwise.

## A busy key

The workload's busiest key gets 49 jobs/s, and its handlers and retries take 7 ms a job. That leaves 13 ms for a turn. `hot-key.json` had shown 4.6 ms, but a node with so light a load has no beat.
At scale 0.2, with fewer keys so that one still got 44 jobs/s, a turn took about 55 ms.

| Build, on 12 cores | Healthy types' wait at p99, 66 to 70 s | Backlog then | Verdict |
|---|---|---|---|
| 767e95d02 | 75 ms | 10,048 | Failed, with 642 jobs overdue |
| A keyed job's end is reported at once (437409d5c), and a job that gets its turn is pushed, not pulled (0f9742db1) | 57 ms | 5,828 | Failed |
| And its lease is confirmed at once (149ca71b3) | 11 ms | 1,255 | Passed |

A later run, with another seed, missed only the worst type's wait, as below.

**The wrong guess** was that the time lay in the round trips, which the first two steps cut. What gave the cause away was that every group's longest wait was about 50 ms, however few jobs it had.
A node on a beat holds confirmations for that long, to share a packet, because "a worker's slots do not wait for this". A keyed or limited job does.

| Scale 1, on 32 cores | Before | At 9ae42abfd, with others' changes too | Limit |
|---|---|---|---|
| Every job finishes in time | No | Yes | |
| Backlog, 66 to 70 s | 148,160 | 8,592 | 10,000 |
| Healthy types' wait at p99, in two windows | 114 and 143 ms | 41 and 35 ms | 100 |
| Enqueue at p99 | 161 ms | **39 ms** | 25 |
| The worst type's wait at p99, 10 to 38 s | 6.6 s | **7.5 s** | 1 s |
| Server CPU a job | 218 µs | 186 µs | |

**So it still fails.** Enqueues are slow in the recovery.

At scale 0.4, keys and tenants added 36% to the log's thread, 62% to the dispatcher's and 95% to those that read workers. No one place stood out.

## The worst type's wait was measured wrongly

A window picked jobs by their due time, but a keyed job's wait counts from when its key is free. So a wait in the stall of 40 to 50 s could be judged by the limit for 10 to 38 s. Two runs on 12 cores of a busy machine showed that it was.

| Run | What the window for 10 to 38 s held |
|---|---|
| Scale 0.25, seed 7301 | The worst type's 747 ms came from a job that was due at 31.7 s. Its key came free at 56.0 s |
| Scale 0.35, seed 7302, with every wait over a second listed | The two longest, 12.3 and 9.8 s, began at 42.3 and 41.7 s. In all, 26 began after the window |

Since f0c10bc8d a window picks a job by when its wait began. Alone, that would drop the jobs whose keys come free after the sending ends, so they count in its last moment. `MetricsTest` fails without either rule.

The second run was void, as the machine was overloaded. It also had 2,187 real waits of up to 5.7 s, which began between 21 and 29 s. Both measures failed it, at 2.7 s.
The 7.5 s at scale 1 was not traced to its job, and the short workload has not run at that scale again.

## The whole workload

One run of `brownout-keyed.json` at scale 1, on a quiet 32-core machine, with seed 24488. The code was 83b365353 with the new measure. No job was lost, out of order or run twice, and each took 171 µs.

| Measure | Result | Limit |
|---|---|---|
| Enqueue at p99 | **42 ms** | 25 |
| Enqueue at p99.9 | 72 ms | 100 |
| Healthy types' wait at p99, in two windows | 33 and 31 ms | 100 |
| The worst type's wait at p99 | 143 ms | 1,000 |
| Backlog, 100 to 138 s | 4,028 | 10,000 |
| Backlog, 215 to 230 s | **22,527** | 10,000 |
| Wait at p99, 215 to 230 s | 16 ms | 100 |

**It fails on two lines**, and no type starves. Jobs whose keys were free hardly waited at the end, so that backlog presumably stood in the lines of busy keys, which drain one turn at a time. That was not checked.

## A million cold keys

The log's thread was the limit: it took 45 µs a job over three nodes, against 10 µs for plain jobs. With two jobs a key:

| For each job | Plain | Keyed, before | Now |
|---|---|---|---|
| Commits in turn | 1 | 2 | 2 |
| Statuses in the log | 0 | 1.5 | 1.5 |
| Reads that a lease waits for | 0 | Its line, and then the jobs in it | 0 |
| `Front`s built and cached | 0 | Up to 1 | 0 |
| Index rows written, and later deleted, on each replica | 0 | Up to 1.5 | Only for a job in flight at a checkpoint, or one that its leader's cursor has passed |

| Commit | Step |
|---|---|
| ecb5e5919 | Where a queue has never shared turns, an unblocked job is first in its line. So a lease reads nothing, and an ending only the next place |
| 1d16e83f8 | A line's first blocked job in each spill lies among its lane's plain ones. Its turn clears a bit, and the cursor finds it |
| ee01963e0 | No regular expression for each decision, and no run-length bitmaps under scattered removals |

Profiles of `bench depth --jobs 2000000` from the restart on, on six cores. A sample is 4 ms. The last column is 07c762500, which has all the steps of this page.

| | Plain | A million keys, before | After |
|---|---|---|---|
| Jobs/s | 129,500 | 31,600 | 49,400 |
| Server CPU a job, µs | 41 | 165 | 107 |
| Samples: log | 4,948 | 22,782 | 16,273 |
| Dispatcher | 4,865 | 8,440 | 7,003 |
| Checkpoints | 2,184 | 13,316 | 6,857 |
| Reads | 1,768 | 10,782 | 8,261 |

That is 38% of the older plain run, from 24%. But one pair at 0838cdca8, on 12 cores and with no profiler, gave 78,400 against 284,300 jobs/s: **28%, where the aim is half.** One pair at b2579235a on a quiet 32-core machine gave 102,700 against 349,300, or 29%. The floor of this design is the plain job's 10 µs of the log's thread, and about 11 µs to decide, encode and apply the statuses on three replicas. It now takes 33.

| Weighed on paper only | Against it |
|---|---|
| Learn that lines are strict by a walk | The fast path would begin only after the walk, for each new leader. One logged word of 64 bits says it at once |
| File every blocked job among the plain | A new leader would pass over a whole long line before its lane served any other key |
| The same for jobs with a tenant | Tenants' turns mark what they pass, and never come back. So these still get rows |
| Give turns lazily, in order, as the backlog drains | A healthy type's job would wait for another type's backlog |
| Record no lease, and fence by time after a failover | Every key of the shard would wait for a whole lease |

Two things are left to try. The dispatcher could record the lease before it delivers, which saves the worker's round trip. But a lost connection's jobs are told apart by the order of their leases, which would no longer be that of their delivery.
And the log could hold a young lease as two numbers, not a whole `JobRef`, which by the profile might save a sixth of its thread.

## Two small steps that were not kept

Both were timed alternately, on six cores of a busy machine.

| Step | Load | Before | After |
|---|---|---|---|
| [Keys and tenants in the rehearsal](key-turns-rehearsal.patch), as the compiler took 27% more with them | One node, and 16 s of the keyed workload at scale 0.25, with a stall of 4 s | 238, 249 and 252 µs a job | 260 and 241. The third run was cut off |
| | | Enqueue at p99: 149, 97 and 32 ms | 582 and 341 |
| [Search a row of slots, not scan it](key-turns-search.patch) | `bench depth --jobs 1000000 --keys 500000`, under a profiler | 34,700, 36,400 and 37,300 jobs/s | 36,800, 38,000 and 37,500 |
| | | Samples in that method: 494, 436 and 493 | 379, 391 and 376 |

The first showed no gain. The second won each pair, but its samples explain only 0.2% of a run's 41,000, so the rest is probably noise. Plain jobs use the same code, and their cost was not timed.

**No small step will reach half.** A new profile of two million jobs gave the log's thread 16,602 samples, or 33 µs a job. By the 32-core pair, half the plain rate needs about 19.
Setting statuses took 15% of that thread, finishing jobs 9%, settling reports 9% and decoding entries 7%. No single place took 2%.
In a profile of the keyed brownout at scale 0.25, none of the code for keys or tenants stood out either. What is left is fewer statuses and commits for each job, as above.

## Followers skip leases

A keyed job's lease is decoded and filed on three replicas, and removed a moment later. Statuses are now encoded singly, each behind its job's number, so a follower that [applies late](lighter-loop.md#followers-apply-late) passes over the lease of a job that it knows to have finished.
A lease that names a later payload is always applied, as its entry may end the record of an earlier one. The leader also copies an entry's changes as they are when it abridges it.

**It gained nothing in `bench depth`.** We had not checked that followers apply late only while producers give their node a beat, and a pure drain has no producers. Each column is one profile from the restart on, with three nodes on four cores.
The rows for the loop are multiples of the samples in `Settlement.judge`, which did not change.

| | 078c51e7 | 72e29bad | And always late, with half the jobs and a quarter of the slots |
|---|---|---|---|
| Jobs/s; µs a job | 21,900; 168 | 22,600; 164 | Not comparable |
| Applying entries | 4.7 | 4.8 | 3.7 |
| Of which setting statuses; decoding | 1.9; 1.0 | 2.0; 1.1 | 1.4; 0.7 |
| The search for blocked jobs' ages, which now rests nine times as long as it works | 0.45 | 0.21 | 0.19 |

The plain drain did 69,300 jobs/s there, at 53 µs, so the share is still **a third.** The last column only drops the test of the beat from `Applier.appliesLate`. It would take about 6% off the loop, and would change when every idle follower applies, so it was not kept.
Under a brownout there is a beat, and leases are skipped, but that was not timed.

Half needs 60 µs less. The keyed drain's extra 114 µs are 38 on the log's loop, 16 in checkpoints, 18 in reads, 11 in the dispatcher, 13 in compilers and 8 in the collector. The loop's largest part is applying entries, with 12.
Only a keyed job that needs no lease in the log could get there.

## How fast a busy key must turn

This is arithmetic, not a run. In `brownout-keyed.json` a key makes little progress from the stall's start until its recovery ends, about 60 s, as each turn waits among other tenants' jobs and then at the full downstream.
The push group's keys then hold about 14,000 jobs, and each drains alone for the 15 s until the backlog is judged.

| A job's handler and turn together | The backlog then, with 6,000 in flight or in other groups |
|---|---|
| 30 ms | About 17,000 |
| 15 ms | About 10,600 |

The limit is 10,000, and handlers take 7 ms. So a turn has under 8 ms for two commits and two visits to the worker, each on a beat. Less CPU would help only by ending the recovery sooner.
What would meet it is a lease on the front of a line, so that a dispatcher starts a key's next job without a commit in between. That changes what a cancel and a failover must wait for, and was not designed.

## What other jobs pay

Times [could not tell](fast-path-steps.md) 3%. `scripts/CountWork.java` counts the nodes' bytecodes in the rehearsal, a simulated brownout of 30,000 jobs that use none of this. Its counts repeat exactly.

| Commit, against its parent | Bytecodes a job | Bytes allocated, the simulation's too |
|---|---|---|
| f5f9ff8e, priorities and tenants | 202,482 to 204,303: 0.9% | 69,693 to 70,105: 0.6% |
| 06ea920f, order keys | 215,705 to 218,799: 1.4% | 72,751 to 73,047: 0.4% |

That is **2.3%** in all. Simulated nodes flush far more often for each job than real ones, which swells both sides. Cache misses, system calls and the later commits are not counted.

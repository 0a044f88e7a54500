# What a key's turn costs

[Order keys](order-keys.md) had two problems. A million cold keys drained at 19% of the plain rate, and the first run of `brownout-keyed-short.json` at scale 1 left 148,160 jobs at its end.
No step below has yet been timed by itself, three times. The figures are single runs.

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

**So it still fails.** Enqueues are slow in the recovery. The worst type's wait may be the measure's doing: a window picks jobs by their due time, and a keyed job's wait counts from when its key is free.
One that is due at 35 s behind a job delayed for 10 s thus waits in the second incident, and counts in the calm. That is not proved, so the check is unchanged. The report now says when that job was free to start.

At scale 0.4, keys and tenants added 36% to the log's thread, 62% to the dispatcher's and 95% to those that read workers. No one place stood out.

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

## What other jobs pay

Times [could not tell](fast-path-steps.md) 3%. `scripts/CountWork.java` counts the nodes' bytecodes in the rehearsal, a simulated brownout of 30,000 jobs that use none of this. Its counts repeat exactly.

| Commit, against its parent | Bytecodes a job | Bytes allocated, the simulation's too |
|---|---|---|
| f5f9ff8e, priorities and tenants | 202,482 to 204,303: 0.9% | 69,693 to 70,105: 0.6% |
| 06ea920f, order keys | 215,705 to 218,799: 1.4% | 72,751 to 73,047: 0.4% |

That is **2.3%** in all. Simulated nodes flush far more often for each job than real ones, which swells both sides. Cache misses, system calls and the later commits are not counted.

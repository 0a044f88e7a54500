# The Go client

## The problem

A new user's Go worker over plain HTTP took 132 lines, and still had no graceful stop and none of the checks before a start.

## What was chosen

| Question | Options | Chosen, and why |
|---|---|---|
| The module's name | A host's path; a name with no dot | `tidewater`. The project owns no host, and Go never fetches a name with no dot, so nobody else's code can answer to it. It costs users one `replace` line |
| Enqueues that are not awaited | Goroutines alone; a slice of jobs; `Submit` | `Submit`, as goroutines have no order |
| A handler that returns `nil` after it was told to stop | Complete, as is usual in Go; give back | Given back if it has used its context, which is the rule of every client. The context notes a call of `Done` or `Err` |
| Telling of a start | Wait until the renewal is written, as Node.js does; wait for its answer | The answer. A goroutine's wait holds up no other job, and the check and the telling become one loop |
| Large results on a thin link | The siblings' window, which adapts; three open requests of 128 KiB | The fixed number. It passes the same test, and was not measured on a thin link |
| Look-ups and removals | As in the siblings; none | None, to stay small. The tests that need them leave Go out, and the model's scripts make those calls over plain HTTP |
| Bulk handlers | A wrapper of `Handler`; a group before the start | The group. A wrapper is shorter, but its jobs would have started before their wait, and so would run though cancelled in it. In the group a job is checked every 750 ms, which also renews it |

A job that can expire tells of its start before it joins a group, since a call that fills cannot wait for every job's answer. Giving it back undoes that, but a crash does not.

## What failed

The first version said "not done" of a job whose time ran out before it was sent, and let a try go on for 30 s though all its jobs had timed out.
`HttpMishapsTest.aCallEndsAtItsTimeoutThoughTheNodeAnswersProbes` caught both: the dead try held up the next job, and `Close`. A try now ends at the client's timeout, and a job that runs out of time is unknown, as in the siblings.

It also renewed the lease of every outcome that waited, with no bound on those renewals. It now has [the siblings' bound](renewals-beside-the-work.md), which came after the runs below.

## One process's rate

`rigs/acceptance/load/` ran 60,000 jobs of 64 bytes, with 256 slots, on Go 1.19. The client and three nodes shared four cores with other work, on a machine whose load was 80 to 116 for 32 cores. The two clients took turns.

| | Go | Node.js |
|---|---|---|
| Enqueuing, jobs/s | 42,800, 39,500, 46,300 | 28,000, 36,500, 35,900 |
| The client's CPU a job, µs | 12, 11, 12 | 19, 15, 17 |
| Working, jobs/s | 13,600, 12,200, 15,400 | 15,900, 18,200, 17,300 |
| The client's CPU a job, µs | 87, 93, 91 | 55, 54, 63 |

The Go worker is the slower. Each job takes three goroutines and several timers, which is the likely cost; it was not profiled.

# A node that returns is warm before it takes a role

## The problem

A node of under four cores [never rehearsed](cold-start.md). It followed for some seconds, and then took its shards back with a leader's and a dispatcher's code uncompiled.
Its compilers then had 42% of its core, and its enqueues took up to 1.3 s. An earlier trial of a whole rehearsal before the start kept the node away for 38 s, so that its repair began.

## The options

`scripts/small-nodes` with three nodes of one core at 2,100 jobs/s each, and the load on a fourth. All rows have [the stream](young-jobs.md), and each is one run.

| At the return | Slowest enqueue | Longest healthy wait | Lasting cost |
|---|---|---|---|
| Nothing; two runs | 1,310 and 767 ms | 16.2 and 2.4 s | |
| The optimising compiler at nice 15 | 685 ms | 2.7 s | None |
| **A rehearsal of 20 s while it follows,** at nice 10 | 230 ms | 0.9 s, but for [one type](young-jobs.md#the-waits-then-lay-in-the-dispatcher) | None measured |
| **As built:** at the usual priority, with [seats in the map](seats.md) | 300 ms | 1.3 s, and 3.3 s in a later run at dd247e92 | None measured |
| No optimising compiler | Not run again | It halved the waits at 18d105af | 21 to 47% more for the log's loop |
| [The ahead-of-time cache](aot-cache.md#on-two-cores) | Not run again | It took 10.5 s to 4.3, in one run with JDK 25 | A training run for each build and JDK |

The lower priority cut the compilers' share from 43% to 28%, and the core stayed full: the code that they had yet to compile cost the rest. The cache holds profiles but no compiled code, so it can only bring the same compiling forward, onto the same core.
Only the rehearsal moves that work to a time when no job waits for it.

## The rule

A node says in its heartbeats that it is warming, and the planner gives it no lead and no seat that another node can keep. It rehearses while it has a core to spare, as before, or for up to 20 s while it only follows in a cluster with a busy queue.
If it gets a role all the same, as when a second node stops, it ends the rehearsal. A small node catches up first.

**The aim of 0.5 s is not shown.** [The runs at full size](young-jobs.md#at-full-size) ended too early to see the hand-back.

**The price** is that its neighbours do its work for 20 s longer. In that time a node of one core gets through 3,000 to 8,000 of the rehearsal's 30,000 jobs, so it is warmer and not warm.
The rehearsal also runs neither Netty nor RocksDB.

**Not covered.** A node with under 1 GB of heap has no room to rehearse. Queues that are not busy return to a node by their ranking, without asking the planner.

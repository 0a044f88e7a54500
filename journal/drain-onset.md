# The first seconds of a drain

## The problem

`brownout-short.json` passes at scale 1.25 and fails at 1.5, on enqueues alone. The slow ones come in the three seconds after the downstream recovers, when 135,000 jobs/s
drain while 67,500 arrive. Three nodes and the generators then keep 32 cores about 85% busy. Each node's main thread is 83% busy, and its rounds take 30 to 100 ms. Samples of those
long rounds show no single cause: about half is applying entries, as at any other time.

## What we tried

A 36 s copy of the workload at scale 1.5, on an otherwise idle 32-core virtual machine. Each pair alternated. The figure is the enqueue p99 from the start of the slowdown on, in ms.
In runs marked * the host held up the cores for over 45 core-seconds.

| Idea | Without | With |
|---|---|---|
| The JIT compiler throws code away as new paths open, so forbid that (`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`) | 360*, 236, 883* | 132, 158, 975* |
| Also lower the priority of the threads that drain, spill and compile | 174*, 300, 76 | 153, 97, 74 |
| Instead, put off the backlog's reads for up to 50 ms while rounds average over 2.5 ms: [drain-onset-yield.patch](drain-onset-yield.patch) | 281, 214, 935* | 59, 112, 115 |

The first halved the compiler's CPU in those seconds and looked like a gain, until its own later runs, the left of the next two rows, spread from 76 to 300.

## The choice

None is in. Yielding helps most, and the drain kept its full rate. But it is still far from the limit of 25 ms, and as built it would also hold up catch-up, statistics, and on a small node
workers' outcomes, whenever the thread is saturated. It needs a queue for the relay's reads alone. To pass at 1.5 or 2 on one machine, a job must cost less CPU, in the client as much as in the server.

## The short copy hid a lower limit

All of this was tuned on a slowdown of 10 s. The full workload's lasts 30 s, and at scale 1.25 it failed three times of three at 70fa5d9, with an enqueue p99 of 3.1, 3.1 and 6.2 s.
c0f6605, alternating with it, gave 0.5, 8.6 and 12.3 s, the last void. The delay mostly begins over 20 s into the slowdown, once the write-ahead log can absorb no more. At scale 1 thread dumps
already show spills waiting for their turn at the disk and for a free array, so the rate of spilling is the next thing to measure.

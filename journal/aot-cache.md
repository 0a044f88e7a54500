# The JDK's ahead-of-time cache cannot replace the rehearsal

A node rehearses a simulated cluster as it starts, so that it does not first meet the code of admission, relay and dispatch while it takes over a busy shard ([failover.md](failover.md)).
That keeps the simulator's in-memory platform on a server's class path. JDK 25's cache (`-XX:AOTCacheOutput`, `-XX:AOTCache`) promised the same with no such code.

## The measurement

What matters is the extra work that cold code costs the one thread that runs it. So we ran the rehearsal itself three times in one JVM, with the server's flags, and took that thread's CPU time.
The first run stands for a cold node, and the second for a node that has rehearsed. The cache was trained on these very runs, which is its best case. Each cell has one figure for each JVM, in ms, on a busy 32-core machine.

| | First run | Second run | Third run |
|---|---|---|---|
| ZGC | 4,502, 4,758, 4,694 | 1,306, 1,287, 1,115 | 924, 946, 1,089 |
| ZGC with the cache | 4,320, 4,300, 4,047 | 1,026, 1,145, 1,120 | 872, 847, 901 |
| G1 | 4,374, 4,201, 4,707 | 1,119, 903, 1,095 | 1,016, 1,017, 989 |
| G1 with the cache | 3,194, 3,460, 2,882 | 742, 1,037, 706 | 828, 1,012, 899 |

Cold code costs about 3.6 s. The rehearsal removes nine tenths of that. The cache removes a third under G1, and about a tenth with ZGC, which every node that is large enough to rehearse uses.
It holds no compiled code, and with ZGC no heap objects, so we suppose that lambdas and the codec's method handles are still linked at first use. We did not time a real takeover with it.

## The choice

The rehearsal stays. The cache would also need a training run of 15 s and 25 MB for each build, JDK and collector. It is worth another try on a JDK that caches objects for ZGC, or compiled code.

## On two cores

A node with two cores uses G1 and never rehearses, so the cache is its only help. We trained one on 25 s of `steady.json` at 5,400 jobs/s (`-XX:AOTCacheOutput`, 55 MB, written after SIGTERM),
and then ran [the restart at 12,000 jobs/s](cold-start.md#two-cores), once each and back to back.

| | Worst wait | Waits under 100 ms from | Compilers, in its second life |
|---|---|---|---|
| Without | 10.5 s | 12 s | 8.1 s |
| With | 4.3 s | 10 s | 7.4 s |

We had expected nothing, as it holds no compiled code, and the compiler's time indeed hardly fell. The gain seems to be an earlier start and quicker first seconds.
It is not used yet. A cache fits one JDK build and one class path, so an image could carry one and the tarball cannot. A node that trained its own would write it as it stops, which is meant to take under 3 s.

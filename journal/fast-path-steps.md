# What the steps of the fast path gained

Each step has its own entry. This one has the runs that compare them on a quiet 32-core machine. Each table is one machine, and machines differ.

## One step at a time

`scripts/cpu-by-thread workloads/steady.json 18 26`, at 45,000 jobs/s. The nine commits ran in turn, three times over. The runs are cut short, so their jobs were not checked off, and 8 to 14 µs of each figure is the compiler.

| Commit | What it adds to the row above | Server µs a job | Enqueue p50, ms | p99 |
|---|---|---|---|---|
| 84bb095e | | 130, 105, 100 | 11.1, 10.2, 9.7 | 27, 21, 16 |
| 3eed1387 | The generated codec, alone | 111, 98, 95 | 10.5, 10.9, 9.0 | 26, 24, 15 |
| 51be78f4 | Commits without the leader's disk; fewer cache misses | 117, 89, 93 | 10.9, 8.7, 9.3 | 28, 14, 15 |
| 2c113f0b | Fixed loops, with a beat of 2 ms | 119, 110, 111 | 5.3, 5.0, 5.1 | 13, 11, 12 |
| f5f9ff8e | Priorities and tenants, unused | 116, 112, 115 | 5.3, 5.1, 5.1 | 10, 11, 12 |
| 8fe937da | The workers' slack, the log writer's chores, one sync a beat | 97, 102, 96 | 5.2, 5.6, 5.1 | 11, 13, 12 |
| 06ea920f | Order keys, unused | 115, 102, 99 | 6.4, 5.5, 5.3 | 21, 13, 11 |
| 952a507b | Fewer wake-ups and flushes | 117, 97, 104 | 7.7, 5.4, 5.6 | 26, 12, 12 |
| 9cac98e6 | Huge pages | 113, 97, 99 | 7.2, 5.4, 5.4 | 22, 13, 12 |

The codec gained 5 µs or more in each pass. The loops nearly halved the median, and cost 18 to 21 µs in the two calmer passes, of which the later steps won most back. **From first to last, CPU fell by only 1 to 13%.**
Whether unused keys and tenants stay within 3% cannot be told from these runs: keys cost 0, 3 and 19%.

## Higher rates

One run each of `brownout-short.json`, cut short.

| Commit | Scale | Result |
|---|---|---|
| 0cf6099f | 1.5 | Enqueue p99 24.8 ms, at 103 µs a job. Its worst seconds were at the start and as each recovery began |
| 15afb07d | 2 | Falls behind in the recovery, with a third of the machine idle. The busiest log loop is 82% busy, and the drain reaches 171,000 jobs/s just before intake halves |

At scale 1.5 clients' sockets take 37 µs a job, for four packets. The log's loop takes 27, the dispatcher 10, the log writer 9 and the compiler 8. A bare design takes 31 in all.

## The whole of brownout.json

New seeds, with every job checked off. None was lost.

| Machine | Commit | Scale | Verdict | Enqueue p99, p99.9, ms | Server µs a job |
|---|---|---|---|---|---|
| A | 15afb07d | 1 | Passed | 13.1, 20.2 | 97 |
| B | 091a8fd7 | 1 | **Failed** on enqueues | 49.7, 118 | 107 |
| B | 18101d19 | 1 | Failed on enqueues | 63.9, 287 | 104 |
| B | 091a8fd7 | 1.5 | Void: the host withheld 2,263 s of CPU, and not every enqueue was accepted | 29,340 | 100 |
| C | 091a8fd7 | 1 | Passed | 14.7, 23.3 | 103 |
| C | 18101d19 | 1 | Failed on enqueues | 93.6, 347 | 120 |
| C | 091a8fd7 | 1 | Passed | 14.4, 24.4 | 103 |

The failure on B was not traced. The old code failed there too, with little CPU withheld, so that machine's disk is a suspect. Each machine's memory was touched once before its runs, since the first run on an untouched one had often lost CPU to its host.

An earlier run, of 4d49e256, was cut off at 300 s on a host that withheld 2,688 s.

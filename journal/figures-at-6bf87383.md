# The main job beside 0.4.0, again

**Six passes in six are not met, and a job costs 3 to 11% more than at 0.4.0 in the runs that were not void.** No run lost a job.

Each table is one fresh 32-core AMD EPYC virtual machine, whose disk three nodes and the generators shared. The builds ran in turn, the newer first.
A cell has the enqueues' p99 and p99.9 in ms, the µs a job, and the seconds for which the machine's CPUs waited for its host. 0.4.0 is 18d105af, with the load tool of c1bcf7d2 in the last two tables.

## `brownout.json` at 870a0d34

| Seed | 870a0d34 | 0.4.0 |
|---|---|---|
| 7601 | Failed: 32.6; 62; 119; 261 | Void: p99 18,204; 146 µs; 1,003 s |
| 7602 | Failed: 29.8; 199; 130; 281 | Passed: 24.5; 57.9; 123; 127 |
| 7603 | Failed: 150; 301; 129; 517 | Void: p99 24,305; 134 µs; 1,029 s |

## `brownout.json` at 6bf87383

| Seed | 6bf87383 | 0.4.0 |
|---|---|---|
| 7741 | Failed: 33.8; 69.7; 131; 77 | Failed: 48.1; 116; 123; 63 |
| 7742 | Failed: 15.9; 163; 114; 3 | Failed: 47.4; 140; 111; 4 |
| 7743 | Void: 6,725; 8,151; 126; 951 | Void: 13,132; 17,695; 135; 1,784 |

In the first two pairs only limits on enqueues were missed. The newer build's worst phase was the total stall, at a p99 of 58 and 123 ms, where [the disk slows down before owing begins](owing-early.md).
Its recovery had 52 and 15 ms, against 108 and 105. In the third pair the host stole up to 36% of a phase.

By thread on seed 7742, in µs a job, the newer build first:

| | Calm | Stall | Recovery |
|---|---|---|---|
| All | 81, 85 | 108, 102 | 158, 156 |
| The log's loop | 21.2, 21.8 | 25.3, 23.7 | 33.0, 29.9 |
| Producers' sockets | 17.6, 18.8 | 18.4, 18.3 | 19.2, 19.0 |
| Workers' sockets | 9.8, 10.2 | Under 6.3 | 30.9, 31.8 |
| The log's writer | 9.1, 10.4 | 12.3, 12.3 | 12.5, 14.3 |

## `many-types.json` at 93f9752a

That build [owed from the start of a stall](owing-early.md#owing-from-the-start), which this release does not.

| Seed | 93f9752a | 0.4.0 |
|---|---|---|
| 7731 | Failed: 30.7; 53.7; 204; 32 | Passed: 24.6; 42.6; 190; 15 |
| 7732 | Passed: 18.5; 34.3; 168; 3 | Passed: 17.4; 28.2; 161; 1 |
| 7733 | Passed: 21.1; 72.4; 171; 4 | Passed: 18.0; 30.2; 154; 1 |

The worst phase was the last recovery, at 31 to 49 ms against 25 to 38. A small sync's p99 was under 6 ms there, so the disk was not the cause. The cause was not traced.

`scripts/small-nodes --quick` ran twice on that build and machine. The longest healthy wait was 1,550 and 934 ms after the kill, and 226 and 356 after the return. An earlier build had 1,580 and 614 on a disturbed host.

## Single runs at b6afb75d

These ran in this order on one more fresh machine, with no run of 0.4.0 beside them.

| Workload, seed | Result | Slow phases: enqueue p99, ms |
|---|---|---|
| `brownout` at scale 2 in memory, 7751 | Failed: 85.9; 308; 100; 32. Every other limit was met | 10-30 s: 119. 30-60: 29. 140-170: 88. 170-200: 259. 200-230: 44 |
| `brownout-keyed`, 7752 | Failed: 64.6; 127; 191; 4. 32,487 jobs were left after the recovery, against 10,000, and the rule that every job finishes in time and intact was broken. We did not keep the detail | 140-170: 68. 170-200: 116. 200-230: 47, with small syncs at 9 to 14 |
| `failover`, 7753 | No result: our own time limit ended it | |

Scale 2 was worse than the 30 ms of [3f9c5187](figures-at-a445ebd8.md), which was not its machine's first run. Its slow phases are those that take fresh memory, which we suspect and did not trace.
In a short run of 078c51e7 at that scale, which was not a first run, the log's loop was the busiest thread, at 72%.

`web-tier` and the rate within the limits were not measured. `rigs/peers/bin/bench.sh PEER warm max search` finds that rate, for `tidewater -Dtypes=4000` and for `kafka-share -Dtypes=6 -Dlanes=6`.

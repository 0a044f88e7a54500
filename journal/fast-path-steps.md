# What the steps of the fast path gained

Each step has its own entry. This one has the runs that compare them on a quiet 32-core machine. Each table is one machine unless it names several, and machines differ.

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
| D | 6a4eb5c8 | 2 | **Failed** on enqueue p99 alone | 36.5, 61.1 | 88 |
| D | 6a4eb5c8 | 1.5 | Passed | 16.2, 25.3 | 95 |
| D | 6a4eb5c8 | 1 | Passed | 11.7, 19.0 | 106 |
| E | 3d1c84c5 | 2 | Void: it fell behind in the total stall, the load tool lagged 11 ms, and not every enqueue was accepted | 37,801 | 93 |
| E | 18101d19 | 1 | Failed on enqueues | 53.8, 94 | 109 |
| E | 3d1c84c5 | 1.5 | **Failed** on enqueues | 3,248, 4,910 | 101 |
| E | 3d1c84c5 | 1 | Passed | 15.1, 92.9 | 109 |
| E | 3d1c84c5 | 1.5 | **Failed** on enqueues | 9,118, 11,122 | 94 |

On E no CPU was stolen, but writes fell to 450 to 560 MB/s with over a million jobs waiting. The commit differs from D's too, but [both collapse alike on one machine](#a-regression-or-the-disk).

The failure on B was not traced. The old code failed there too, with little CPU withheld, so that machine's disk is a suspect. Each machine's memory was touched once before its runs, since the first run on an untouched one had often lost CPU to its host.

An earlier run, of 4d49e256, was cut off at 300 s on a host that withheld 2,688 s.

## Later steps, one at a time

A brownout of 29 s at 45,000 jobs/s, with a total stall from 16 s to 21 s. Ten commits ran three times over. To save time the data was in memory and **the two commits of a pair ran at once**, so every figure is higher than it would be alone.
The machine drifted by about 10% within a pass, so only a pair compares well. A star marks a run in which the host was slow or withheld CPU.

| Commit | What it adds | Measure | Before | After | Paired |
|---|---|---|---|---|---|
| 18f3bbd2 | Workers group their reports | Workers' sockets in the recovery, µs a job | 31.9\*, 30.8, 29.9 | 30.0\*, 23.1, 25.2 | Yes |
| 0372c282 | The load tool's handlers on their workers' threads, and other work since 18f3bbd2 | Load tool when calm, µs | 95\*, 91, 91 | 101\*, 81, 81 | No |
| a7023c23 | Reads without Netty's pipeline | Clients' sockets when calm, µs | 42.3\*, 35.7, 34.9 | 37.4\*, 34.8, 33.4 | Yes |
| 00fae9c6 | Open requests without hash tables | The same | 37.4\*, 34.8, 33.4 | 39.7\*, 33.2, 30.8 | No |
| 8f1fed24 | The balancer rests while no worker is wanted | Dispatcher in the stall, µs | 13.1\*, 10.8, 9.9 | 11.7\*, 9.1, 8.9 | Yes |
| 91ace69c | Less compiling of loops | Compiler in the stall, µs | 93\*, 40, 54 | 47, 62, 36 | No |
| 8d0ce4c9 | The log's loop serves enqueues first | Enqueue p99 in the recovery, ms | 240, 146, 72 | 60, 53, 39 | Yes |
| b9632633 | Three savings in the log's loop | That loop in the recovery, µs | 40.6, 41.3, 39.6 | 39.5, 40.1, 39.5 | No |
| 9ae42abf | The drain's first hiccup is not taken for usual | Enqueue p99 in the recovery, ms | 74, 48, 45 | 56, 52, 42 | Yes |

Serving enqueues first and grouping reports are clear gains. The reads and the balancer gained about 1 µs or more in each pair. The other server steps are within the drift.

## Scale 2 and the disk

Twice, scale 2 held until 11 s into the total stall, and then collapsed. On another machine e64a5264, a trial build, held 90,000 jobs/s through a stall of 20 s while it wrote 820 to 860 MB/s, and then drained 165,000 a second.
A third machine's disk was timed alone, once, with three writers of 1 MiB direct, synced writes. Its host was busy.

| Writes go to | MiB/s |
|---|---|
| New blocks, the first 15 GB | 840 to 1,010 |
| New blocks, after that | 200 to 880, mostly about 320 |
| The same 25 GB again | 300 to 1,450, mostly about 330 |
| A ring of 1.5 GB, after its first 2 s | 1,360 to 1,940 |

So the likely cause is the host's cache filling, as all three nodes share one disk. The disk was not watched in the runs that collapsed. Reusing blocks does not help a large backlog: only fewer bytes would.

One run each of a trial build at scale 2, with a stall of 8 s and the data in memory:

| Threads for peers' sockets | Producers' beat | Calm p50, ms | Recovery p99, ms | Log's loop busy in the recovery |
|---|---|---|---|---|
| 0 | 4 ms | 7.1 | 38.5 | 77% |
| 0 | 2 ms | 5.2 | 37.2 | 81% |
| 1 | 2 ms | 4.8 | 29.5 | 71% |
| 2 | 2 ms | 5.5 | 23.6 | 65% |

## Other workloads

Single runs, on new seeds and at scale 1 unless a row says otherwise. None lost a job.

| Workload | Commit | Verdict |
|---|---|---|
| hot-type | b2579235 | Passed: enqueue p99 11.9 ms, healthy wait 22 ms. An earlier build failed with a wait of 511 |
| many-types | b2579235 | Passed: enqueue p99 16.9 ms. An earlier build failed with 29.6 |
| tails, with a kill and a restart | b2579235 | Passed: enqueue p99.9 231 ms at the kill, 51 at the return |
| failover | 6a4eb5c8 | **Failed** one condition of 14: a healthy job waited 1,105 ms after the second pause, against 1,000. The slowest enqueue took 299 ms at the kill, and 782 and 652 at the pauses. 159 extra runs |
| web-tier, over HTTP | 9ae42abf | Passed on its usual seed: enqueue p99 9.4 ms |
| brownout-keyed-short | 9ae42abf | **Failed**: enqueue p99 38.6 ms, and one type's wait 7.5 s. 186 µs a job |
| brownout-keyed-short | A trial build | Void: the host withheld 40% of the CPU |
| brownout-short, scale 2 | 0abf8117 | Void, and far behind: the host withheld 5 to 14% |
| web-tier, over SQS | 3d1c84c5 | Passed: enqueue p99 12.3 ms, 300 µs a job |

At b004dd32 these ran four at once on 8 cores each, and the last two at once on 16. At most 2% of the CPU was withheld, and a write took 0.2 ms. All passed. An empty cell is a workload with no limit on enqueues.

| Workload | Seed | Enqueue p99, ms | µs a job |
|---|---|---|---|
| tenants | 15379 | | 266 |
| delays | 26416 | 14.9 | 329 |
| fleet-churn | 12769 | 11.2 | 256 |
| long-jobs | 29390 | 11.5 | 391 |
| mixed-sizes | 20511 | 12.5 | 359 |
| ordered, with a kill | 14005 | | 359 |
| repeats | 21750 | 20 | 194 |
| retry-storm | 4644 | 20.6 | 208 |
| shifting | 22646 | 8.6 | 189 |
| hot-key | 31134 | | 12,371 |
| smoke | 700 | 7.3 | 3,708 |
| zone-loss, with one node of three killed | 8713 | 6.3, and the slowest 134 | 987 |
| burst | 5051 | 10.6 | 256 |
| deep-backlog | 27689 | 11.3 | 94 |

`idle-workers.json --processes 3` did not start, at b004dd32 or e2d54992: its clients could not all connect in 90 s. The likely cause is the machine's limit of 20,000 open files, of which a node gives workers a quarter.

Three rolling upgrades from 18101d19 to b004dd32, forward only and not checked off, had slowest enqueues of 882, 361 and 400 ms. Up to 20% of the CPU was withheld in the first.

The whole of `brownout-keyed.json` **failed** at 83b36535 with the checker of f0c10bc8, on seed 24488: enqueue p99 42.4 ms, and a last backlog of 22,527. It took 171 µs a job, and none was lost or out of order.

## A regression or the disk?

Scale 1.5 had passed on machine D and collapsed on E, with different commits. So both ran in turn on one machine: 30 s of calm, 30 s of total stall and 25 s of recovery, not checked off. At most 2% of the CPU was withheld. **All six collapsed.**

| Commit | Seeds | Seconds into the stall | Slowest enqueue, s | Calm µs a job |
|---|---|---|---|---|
| 7c69a1cf | 5523, 8854, 18728 | 14, 14, 14 | 14.5, 21.0, 10.6 | 85, 76, 75 |
| 6a4eb5c8 | 17212, 26866, 30098 | 14, 26, 14 | 19.5, 12.5, 9.8 | 77, 76, 80 |

| The disk | MB/s | Queue | A write, ms | A flush, ms |
|---|---|---|---|---|
| Calm | 410 | 1 | 0.1 | 0.1 |
| In the stall, at first | 600 | 1 | 0.2 | 0.1 |
| In the collapse | 400 to 500 | 4 to 9 | 3 to 6 | 0.7 to 1.4 |

Alone, that disk wrote 1,230 to 1,470 MiB/s for 8 GB, and then 360 to 430. A ring of 1.5 GB kept 1,800 to 2,200. So it is the disk, and the host seems to cache about 8 GB of distinct blocks. [stall-bytes.md](stall-bytes.md) has the least that a stall must write.

A log ring of 640 MiB, in place of 2 GB, should then have left more of that cache for the stall. It showed no gain, on another machine, in this order:

| Ring | Seed | Result |
|---|---|---|
| 2 GB | 27352 | Held, though up to 20% of the CPU was withheld. The slowest enqueue took 86 ms |
| 640 MiB | 16877 | Void: the whole machine seems to have stood still for about 15 s |
| 640 MiB | 14397 | Collapsed 24 s into the stall, at 470 MB/s and a queue of 25 |
| 2 GB | 10203 | Held: 190 ms |

## Sizes, connections and drains

Single runs. The sizes ran the first 60 s of `steady.json`, and lost no job. Sums by thread, here and above, leave out compiler threads that ended within the window.

| Machine | Commit | Nodes, and the cores each is told | Jobs/s | Seed | Verdict | Enqueue p99, p99.9, ms | µs a job: whole run; by thread, last 15 s |
|---|---|---|---|---|---|---|---|
| G | e2d54992 | 15 of 4 | 24,000 | 4830 | Passed | 9.0, 12.8 | 376; 275 |
| G | 18101d19 | 15 of 4 | 24,000 | 8468 | Failed | 587, 745 | 664; 446 |
| H | 83b36535 | 30 of 2 | 48,000 | 31070 | Void: up to 18% withheld | 492, 697 | 444; 318 |
| H | 83b36535 | 3 of 10 | 24,000 | 1301 | Passed | 9.5, 14.7 | 154; 120 |

**Fifteen nodes cost far more than [the 178 µs of 0cf6099f](cost-of-size.md),** which ran on another machine. Since then the beat has been shortened for latency, and producers have a thread of their own. Those are the likely causes, and were not separated. Sixty nodes do not fit on 32 cores.

On G, with a new connection for each job and 45,000 a second offered, HTTP took 38,600 a second. HTTPS took 14,677, 14,564 and 13,512 in three sampled seconds, which is 0.37 of that. Its run was stopped before the check. Over HTTP the generator's busiest thread was at 97%, so neither need be the servers' limit.

| `bench depth --jobs 2000000`, on G | Shallow drain, jobs/s | Fill | Cold drain | Bytes of memory a job and replica |
|---|---|---|---|---|
| Plain | 168,183 | 505,112 | 356,087 | 6 |
| A million keys | 73,227 | 190,111 | 106,777 | 61 |
| One type | 388,159 | 614,111 | 443,481 | 20 |
| One type and a million tenants | 348,449 | 349,943 | 192,317 | 20 |

## What two other changes cost

Each commit ran beside its parent on G, at scale 0.7, on 16 cores each and with the data in memory. Each run had its own seed.

| | Before | After |
|---|---|---|
| Pulling from the oldest shard first, on `brownout-short.json`: µs a job | 141, 134, 137 | 142, 135, 135 |
| Enqueue p99, ms | 9.8, 9.9, 10.0 | 10.3, 10.0, 10.2 |
| Healthy wait p99 in the recovery, ms | 15.6, 17.2, 16.4 | 16.3, 15.1, 15.9 |
| The worst type's, ms | 31, 40, 39 | 88, 34, 52 |
| The history's census, on `many-types.json`: µs a job | 162, 161 | 163, 166 |
| Enqueue p99; p99.9, ms | 13.0, 13.7; 27, 26 | 12.9, 14.0; 35, 30 |
| The worst type's wait p99, against 1,000 ms | 565, 538 | **1,508**, **4,015** |

The two failed seeds, 1138 and 8535, then ran on the parent on H, just after that machine had stood still. The generator lagged by 2 to 4 s and enqueues took up to 12 s, so they say nothing of the census.
Neither lost a job, but **both broke the rule that no job or retry starts early.** [A step of the machine's clock](bugs/stepped-clock-looks-early.md) is the likely cause. The details were not kept.

## Scale 1.5 again

The whole of `brownout.json` at a164c7ea, on a busy host. None was lost. Alone, its disk wrote 1,400 to 1,900 MiB/s for 13 GB, and then 430 to 500.

| Data | Seed | CPU withheld | Verdict | Enqueue p99, p99.9, ms | µs a job |
|---|---|---|---|---|---|
| On disk | 26124 | 13 to 31% | Void, and far behind after the stall | 7,676, 9,589 | 112 |
| In memory | 27538 | 2 to 25% | **Failed** on enqueue p99 alone | 43.8, 64.9 | 110 |
| In memory | 17128 | 2 to 19% | **Failed** on enqueue p99 alone | 27.4, 51.6 | 108 |

## Runs that showed nothing

These ran on 12 cores of a machine that other work had saturated.

| Question | Runs |
|---|---|
| Does the census cause `many-types`' failures? | Seeds 8535 and 1138 at 5902f0dd, and 8535 at c0ff059f. All fell a minute behind and were stopped, so it was [run again](#after-the-close) |
| What does the shorter beat gain (2993bca8)? | Of three pairs, two timed out. The other had medians of 108 ms before and 172 after, with no core idle |
| What does filling the gateway's loops gain (202a1719)? | One pair, which timed out |

So the gains of the shorter beat, the gateway's loops, peers' threads and the steps for keys still rest on single runs.

## The closing runs

The whole of `brownout.json` at scale 1, in this order on one machine. The file is the same in all three commits, and each ran its own generator. One line was added to it, to report the median from 100 to 138 s. No job was lost or run an extra time.
The last two columns are the worst 14 s. Alone, the disk wrote 1,500 MiB/s for 12 GB, and then fell to 380.

| Commit | Seed | Verdict | Enqueue p50, p99, p99.9, ms | µs a job | Written a payload byte | CPU withheld, % | A write, ms |
|---|---|---|---|---|---|---|---|
| 5700c669 | 22480 | Passed | 4.3, 12.5, 28.3 | 116 | 0.63 | 0 | 0.2 |
| 18101d19 | 14135 | Passed | 9.0, 17.0, 29.2 | 119 | 0.60 | 1 | 0.2 |
| 3f843b5 | 12219 | Failed | 4.5, 337, 900 | 145 | 0.92 | 0 | 0.9 |
| 5700c669 | 2246 | Passed | 4.2, 12.3, 18.6 | 110 | 0.65 | 0 | 0.2 |
| 18101d19 | 1576 | Failed | 9.2, 146, 311 | 118 | 0.62 | 16 at the start, then 3 | 1.0 |
| 3f843b5 | 6187 | Failed | 5.6, 201, 750 | 154 | 0.93 | 6 | 1.2 |
| 5700c669 | 13004 | Passed | 4.2, 12.6, 20.5 | 109 | 0.64 | 3 | 0.2 |
| 18101d19 | 5313 | Failed | 10.0, 27.3, 45.5 | 143 | 0.58 | 2 | 0.5 |
| 3f843b5 | 141 | Failed | 5.2, 8,381, 10,544 | 178 | 0.92 | 1 | 2.7 |

**18101d19 passed in its quietest run,** and its two failures met a slower disk or host than 5700c669 did. So part of the gap in the tails may be the machine's. The halved median and the worst type's wait hold in every pass.
CPU fell by 3, 7 and 24%, and the last is probably the host, as 3f843b5 rose with it.

Three changes to the nodes came after these runs, and were not timed here: 162cc658, 89e891f8 and 0b04fe73.

## After the close

The whole brownout ran once more, at e49aada4 on another host. It passed, with an enqueue p99 of 18.5 ms, at 116 µs a job.

Did the history make `many-types` fail? It ran alternately at scale 1, on seeds 61401 to 61403. The long waits did not come back, and each build missed the enqueue limit once.

| | 5902f0dd, before the history | fce1bffa |
|---|---|---|
| The worst type's wait p99, ms | 571, 569, 567 | 563, 571, 563 |
| Enqueue p99, ms | **27.1**, 17.8, 20.6 | 22.6, **29.1**, 17.1 |
| CPU a job, µs | 181, 156, 170 | 180, 176, 145 |

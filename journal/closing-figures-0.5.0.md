# The closing figures of 0.5.0

**The main job still fails on one shared disk, now narrowly, and a job costs 7 to 10% more than at 0.4.0.** No run lost, damaged or misordered a job.

Each of A to D is a fresh 32-core AMD EPYC virtual machine, whose disk three nodes and the generators shared. The builds ran in turn, the newer first, so it had each machine's first run. 0.4.0 is 18d105af.
Every run is here, and every job was checked off. Fixes to other behaviour landed between the three commits that were measured, and after them. "Host" is the seconds for which the machine's CPUs waited for its host, of about 9,000 in a brownout.

## `brownout.json`

9789ef14 on C. A cell has the enqueues' p99 and p99.9 in ms, the µs a job, and the host. Every other limit was met, but by 3f843b5.

| Seed | 9789ef14 | 0.4.0 | 3f843b5, from before 0.2.0 |
|---|---|---|---|
| 8201 | Failed: 22.1; **109**; 122; 5 | Failed: **35.5**; 69.3; 114; 13 | |
| 8202 | Failed: 21.4; **107**; 129; 12 | Failed: **36.3**; **133**; 118; 8 | |
| 8203 | Failed: **29.3**; 53.6; 129; 22 | Failed: **32.4**; 62.9; 117; 9 | Failed: **5,605**; **7,358**; 152; 12. Healthy waits had a p99 of **194** and **511** ms |

Six passes in six were then out of reach, so no more were run. [Earlier builds](figures-at-6bf87383.md) failed all five of their valid runs on two other machines.

**The trace.** Each cell has the three runs of 9789ef14.

| Seconds | Phase | Enqueue p99, ms | A small sync's p99, ms | Written, MB/s | µs a job |
|---|---|---|---|---|---|
| 10-30 | Calm, still compiling | 20, 18, 14 | 3.1, 3.2, 2.0 | 280, 281, 277 | 138, 139, 131 |
| 30-60 | The database is slow | 13, 26, 16 | 2.8, 6.7, 3.4 | 376, 381, 378 | 128, 142, 132 |
| 60-100 | Its recovery | 10, 14, 14 | 2.3, 3.2, 2.7 | 317, 281, 318 | 111, 122, 120 |
| 100-140 | Calm | 7.2, 8.9, 8.8 | 1.1, 1.3, 1.3 | 265, 267, 266 | 77, 89, 90 |
| 140-170 | All stall | 16, 11, **40** | 3.7, 2.9, **13** | 383, 399, 397 | 108, 111, 122 |
| 170-200 | Their recovery | **90, 89, 45** | **15, 19, 15** | 289, 333, 275 | 168, 161, 167 |
| 200-230 | Calm | 9.1, 10, 9.2 | 1.8, 1.8, 1.6 | 263, 259, 262 | 93, 97, 99 |

The slow phases are those in which a bare sync is slow, and no thread was over 53% busy. The disk [slows down before owing begins](owing-early.md#the-trace). From 172 to 198 s 0.4.0 wrote 373 to 383 MB/s, at a p99 of 28, 126 and 45 ms. This build wrote 271 to 330, at 98, 96 and 39. So fewer bytes did not make that phase quicker.

**The roofline.** Two copies of the payloads are 234 MB/s and three are 351, on a disk that sustains about 400. Calm is 14% over the first, and the stall 9 to 14% over the second.
**Tried:** [owed payloads](owed-payloads.md), [owing from the start](owing-early.md#owing-from-the-start), [coded fragments](coded-fragments.md) and [files allocated ahead](log-files-ahead.md).

**CPU** is 1.07, 1.09 and 1.10 of 0.4.0's, against an aim of 0.75. A bare design took 31 µs. By thread, in µs a job, as the median of three runs with the newer build first:

| | Calm, 100-135 s | Stall, 142-168 s | Recovery, 172-198 s |
|---|---|---|---|
| All | 89, 83 | 112, 107 | 166, 158 |
| The log's loop | 22.9, 21.2 | 26.5, 24.5 | 32.2, 30.1 |
| Producers' sockets | 19.6, 18.6 | 20.1, 19.5 | 20.4, 19.5 |
| Workers' sockets | 10.7, 10.0 | | 30.3, 35.1 |
| The log's writer | 9.9, 10.2 | 15.2, 14.4 | 12.1, 13.7 |

Three quarters of the sockets' time is the kernel's. [The loop's profile has no peak](lighter-loop.md#a-second-look-on-a-quiet-machine), and that entry has the designs.

## `brownout-keyed.json`

2f13388d. All six runs failed. A cell has the enqueues' p99 and p99.9 in ms, the backlog after the recovery (at most 10,000), the jobs not finished 45 s after the last send, the µs a job, and the host.

| Machine, seed | 2f13388d | 0.4.0 |
|---|---|---|
| A, 8101 | 111; 205; 55,956; 769; 197; 4 | 219; 808; 25,411; 0; 178; 4 |
| B, 8102 | 148; 908; 194,968; 1,984; 201; 3 | 2,492; 4,327; 227,105; 2,383; 198; 265 |
| B, 8103 | 96; 207; 145,351; 1,206; 201; 27 | 2,419; 3,854; 155,361; 0; 189; 6 |

On B both builds also missed the wait's p99 after the recovery: 239 and 127 ms, against 3,297 and 392. 0.4.0's disturbed run missed three more limits on waits.

**The rule that every job finishes in time and intact was broken by lateness alone.** The late jobs were still in the queue, and finishing at 98 to 133 a second. All that the reports name have the busiest order key.
That key gets 49 jobs a second and runs one at a time, so its backlog goes last. 0.4.0 cleared it in time twice, and this build never.

**The trace.** In the recovery the log's loop was 90 and 93% busy, at about 60 µs a job against 32 without keys. 0.4.0's was 86 and 94%. A small sync's p99 reached 25 to 31 ms in each run too.
So this workload is at the limit of both. Three full loops at 60 µs carry 50,000 jobs a second. [Key turns](key-turns.md) has the designs, and a loop for each shard [was not built](lighter-loop.md#not-built).
In calm the threads for peers took 23 and 24 µs a job, against 11 at 0.4.0. Without keys they take 12 and 10. That was not traced.

## `failover.json`

2f13388d on B: **two passes in three, as at 0.4.0.** A cell has the slowest enqueue and the longest healthy wait, in ms.

| Build, seed | Frozen in calm | Thawed | Killed | Restarted | Frozen in the brownout | Thawed | µs a job; host |
|---|---|---|---|---|---|---|---|
| 2f13388d, 8111 | 962; 1,159 | 296; 306 | 480; 907 | 295; 360 | **3,765; 3,763** | **1,770; 1,770** | 222; 94 |
| 8112 | 971; 1,157 | 117; 122 | 320; 889 | 227; 283 | 723; 1,147 | 63; 126 | 176; 1 |
| 8113 | 848; 1,144 | 115; 129 | 304; 884 | 245; 358 | 735; 1,175 | 88; 163 | 179; 3 |
| 0.4.0, 8111 | 751; 1,144 | 109; 123 | 334; 578 | 138; 514 | 757; 1,209 | 106; 247 | 171; 7 |
| 8112 | 901; 1,135 | 77; 87 | 386; 659 | 186; 324 | 643; **1,557** | 93; 552 | 168; 1 |
| 8113 | 897; 1,154 | 162; 177 | 221; 499 | 141; 296 | 699; 1,217 | 102; 596 | 165; 2 |

**The 3.8 s was not traced,** and its logs are gone. It was the machine's first run. In that phase the host stole 1.1% and a small sync's p99 was 7.9 ms, and neither explains it. Over 1% of the phase's enqueues took 2.5 s.
A kill also costs healthy jobs 0.9 s in every run, where 0.4.0 took 0.5 to 0.7. [The hand-over](hand-over.md) has the designs.

## `scripts/small-nodes`

2f13388d on B, with six nodes of one core. The longest healthy wait, in ms. 0.4.0 ran once, after the second run.

| | 8131 | 8132 | 8133 | 0.4.0, 8131 | Aim |
|---|---|---|---|---|---|
| No fault | 85 | 311 | 43 | 66 | |
| A node is killed | 1,040 | **1,770** | **1,540** | 1,230 | 1,500 |
| It returns | 329 | 244 | 393 | **3,140** | 500 |

The return meets its aim, and the kill shows no gain. No survivor used over 0.7 of its core. A job that runs again [can show 1.8 s](hand-over.md#before-and-after), but these runs were not traced. A join was not run.

## One job a request

`web-tier.json` at 2f13388d on B, on seeds 8121 to 8123. All twelve runs passed. The host stole 13% in the first one.

| | 2f13388d | 0.4.0 | Ratio |
|---|---|---|---|
| HTTP, µs a job from 20 to 30 s | 232, 202, 206 | 246, 245, 245 | 0.94, 0.82, 0.84 |
| Over the whole run | 295, 266, 277 | 304, 296, 309 | |
| Enqueue p99, ms | 23, 13, 14 | 12, 12, 12 | |
| SQS, µs a job from 20 to 30 s | 237, 248, 242 | 256, 277, 280 | 0.93, 0.90, 0.86 |
| Over the whole run | 312, 323, 320 | 322, 351, 336 | |
| Enqueue p99, ms | 17, 17, 16 | 14, 16, 14 | |

The aim of 0.75 is missed. The gateway's threads take 89 to 111 µs over HTTP and 121 to 124 over SQS, against 128 and 142 to 150 before, and a floor of about 35. [Single jobs](single-jobs.md#the-roofline-and-what-is-left) has the roofline and the designs.

## `many-types.json`

c10206dc on D: **one pass in three, against two at 0.4.0.** A cell has the enqueues' p99 and p99.9 in ms, the µs a job, and the host. In the last pair 0.4.0 ran first.

| Seed | c10206dc | 0.4.0 |
|---|---|---|
| 8211 | Failed: **30.1**; 65.2; 195; 26 | Passed: 17.6; 33.7; 160; 1 |
| 8212 | Passed: 18.5; 29.7; 165; under 2 | Passed: 19.3; 34.4; 170; 2 |
| 8213 | Failed: **31.6**; 59.5; 202; 125 | Failed: **77.7**; **141**; 201; 328. Healthy waits had a p99 of **101** and **116** ms |

The worst phase was the last recovery, at 58, 25 and 52 ms. The host stole 5.4, 0 and 8.9% there, and a small sync's p99 was under 7 ms. So both failures came with stolen CPU, and the quiet pair is level.
That phase has no room even when quiet, and [this build's forerunner](figures-at-6bf87383.md#many-typesjson-at-93f9752a) lost all three pairs. [The loop's entry](lighter-loop.md#a-second-look-on-a-quiet-machine) has the profile with 40,000 types.

## With the data in memory

`brownout.json` at c10206dc on D, once each, with no run of 0.4.0 beside them.

| Scale, seed | Result | Enqueue p99 by phase, from 10 s on, ms |
|---|---|---|
| 2, 8221 | Failed: **110**; **1,261**; 103; 20. Every other limit was met | 36, 40, 20, 11, 76, 904, 29 |
| 1.5, 8222 | Void: 518; 2,254; 109; 1,640. The host stole 18 to 35% from 60 s on | 14, 15, and then 55 to 1,885 |

**Scale 2 is missed, and no scale was shown to pass on this build.** 1.5 last passed at [3f9c5187](figures-at-a445ebd8.md).
In the recovery at scale 2 the log's loop took 26.7 µs a job, and the busiest one was 83% full. Three full loops would carry 112,000 jobs a second there. The log's writer took 20.6 µs, 19 of them in the kernel, against 6.5 in the other run.
That fits the first touch of fresh memory, which a disk would not cost in this way, but we did not trace it. [Pages ahead of the writer](log-files-ahead.md#pages-ahead-of-the-writer) was the design for it.

## Beside Kafka

On D, with `PEERS_DIR` in memory: `bench.sh PEER -Dsecs=6 -Dtries=4 -Ddrain=5 warm max search`, for `tidewater -Dtypes=4000` and for `kafka-share -Dtypes=6 -Dlanes=6`. A first try on C ended at once, as the driver needed a block device.

| In order | Flat out, jobs/s | Highest in limits | Its enqueue and delivery p99, ms; µs a job | Lowest that missed | Host |
|---|---|---|---|---|---|
| Kafka | 156,200 | 78,100 | 14, 30; 127 | 87,900 | 1 |
| c10206dc | 217,700 | 176,900 | 16, 25; 50 | 190,500 | Under 2 |
| Kafka | 116,000 | 94,300 | 23, 44; 92 | 101,500 | 107 |

**That is 1.9 to 2.3 times, where the aim is 2.5.** It is weak evidence: Tidewater ran once, and steps were short. Kafka deletes nothing here, so its first run may have paid for fresh memory. Its second was on a disturbed host.
Tidewater's servers used nine cores at that rate, and the limit was not traced. [Peers](peers.md) has the tuning, and the roofline on a disk.

## Parts of a batch

`scripts/batch-rate 500000 200 5` at c10206dc on D, in memory. Each final job ran once, after all its parts. The first two rounds warm the nodes up.

| Round | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Plain jobs a second | 221,384 | 347,607 | 373,865 | 350,279 | 459,506 |
| Parts a second | 223,212 | 334,959 | 346,605 | 416,701 | 382,037 |
| Share | 101% | 96% | 93% | 119% | 83% |

Each round meets the aim of 80%. A round lasts under two seconds once warm, and its one producer may be the limit of both.

## Not run

There was no time for light load, `idle-workers.json`, or a standby on these machines.

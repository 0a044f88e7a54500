# Can owing begin before the tail is hurt?

**Not by timing the disk: this one gives no warning.** Owing from the start of a backlog kept the tail low, and was turned down because it also takes the third copy from disks that keep up. So `brownout.json` still fails on a shared disk.

## Method

Three nodes and the generators shared a fresh 32-core virtual machine and its disk. A *stall* run is `brownout.json` with 25 s of calm, a total stall of 30 s and 36 s of recovery, with the probe of `scripts/disk-calls`.
Its drain was cut to 3 s, so its last jobs were not waited for and it has no verdict. None lost a job.

## The trace

Each cell is the p99 of the log's syncs and then of enqueues, in ms, over five seconds. The stall lasts from 25 to 55 s. These are single runs on one quiet machine.

| Build | 30 s | 35 | 40 | 45 | 50 | 55 | 60 | 65 | 70 |
|---|---|---|---|---|---|---|---|---|---|
| 18d105af, which never owes | 1.6; 12 | 1.7; 11 | 2.4; 10 | **18; 54** | **19; 225** | 3.6; 15 | 3.1; 13 | 2.9; 16 | 3.1; 14 |
| 078c51e7, which owes from about 46 s | 2.4; 14 | 2.0; 13 | 2.7; 13 | **11; 550** | **18; 565** | **17; 114** | **10; 349** | **17; 360** | **11; 42** |
| The same, always owing | 1.3; 11 | 1.4; 15 | 1.5; 14 | 1.5; 12 | 2.4; 15 | 3.9; 25 | 2.5; 15 | 2.5; 18 | 2.6; 14 |

The disk turned slow in the five seconds after 45 s in five of the six runs with three copies, and at 60 s in the sixth. That is after 8 GB of the stall, or 14. Until then its syncs were as quick as in calm.
Writing 285 MB/s from then on did not bring it back for 20 to 35 s. At 280 MB/s from the start, 8 GB are reached just as the stall ends, and each such run has a bump there.

We suppose that the host holds about 8 GB of distinct unwritten blocks, and then paces every writer. We could not see the host. A lower threshold for slow writes cannot help, as there is nothing to see before.

## Every byte and sync

In MB/s for the three nodes, from the first machine. A payload is 2,597 bytes after LZ4, so **two copies of the payloads are 234 MB/s, and three are 351.** Calm needs only two, as the spare skips finished jobs.

| Phase | Device | The log | Index tables | Spill files | RocksDB | The rest | The log's syncs a second | Other syncs | Over the floor |
|---|---|---|---|---|---|---|---|---|---|
| Calm | 287 | 271 | 0 | 1 | 0 | 15 | 2,157 | 33 | 23% |
| Calm, always owing | 261 | 250 | 0 | 0 | 0 | 11 | 2,190 | 29 | 12% |
| Stall, three copies (18d105af) | 398 | 372 | 16 | 0 | 1 | 9 | 2,175 | 94 | 13% |
| Stall, owing | 281 | 254 | 12 | 7 | 1 | 7 | 2,193 | 63 or more | 20% |
| Recovery, three copies (18d105af) | 374 | 352 | 11 | 0 | 1 | 10 | 1,739 | 99 | 7% |
| Recovery, owing | 281 | 254 | 12 | 2 | 1 | 12 | 1,977 | 64 or more | 20% |

- By arithmetic, the log's 20 MB/s over two copies are 4.5 of padding to 4 KiB, and the rest records' heads and the spare's descriptions. No page is written twice.
- "The rest" fits one block of metadata a sync. This ext4 has no journal.
- Calm's other 21 MB/s go when the leader waits 20 ms and not 3 before it calls on the spare. They overwrite old blocks, and were left alone.
- The slow database's phase writes 380, as its sparse backlog is copied to spill files. It had a p99 of 14 to 22 ms on quiet hosts.

Without the index and the spills the slowdown would come about two seconds later, so nothing was removed. A node synced 730 times a second in both builds. After [the changes to the beat](beat-by-need.md) it was 635 in calm, against 770.

## Owing from the start

In [this patch](owed-payloads-from-the-start.patch) a leader cuts its spare's entries for the first two minutes of any backlog of over 16 MB/s. It then tries three copies, and waits 8 and 32 minutes after trials that fail.
Stall runs in turn, seeds 7711 to 7713. Neither side had the bypass for slow pages.

| | Enqueue p99; p99.9, ms | MB/s in the stall | Seconds that CPUs waited for the host |
|---|---|---|---|
| With it | 627; 1,406 (void). **16; 24. 19; 56** | 274, 290, 295 | 639, 16, 2 |
| Without | 94; 188. 35; 80. 27; 56 | 403, 375, 370 | 116, 2, 1 |

Its one whole `brownout.json` failed, at 74 and 139 ms. Both of its worst phases were ones in which the host stole 7 to 9%, and the stall had 14 ms.
In one stall of 190 s on that disturbed host, a second's slowest enqueue was usually about 20 ms for the first 85 s. It was then 3 to 4 s for 20 s, before any trial, and 27 to 73 ms afterwards. We did not trace that.

**It was in 93f9752a, and 6795994e took it out.** It acts on a rate and not on the disk, so every disk has two copies for two minutes. Much of its gain also comes from a stall that ends within them, and the long run did not show more.

| Not built | Why |
|---|---|
| Raising the share of third copies slowly | A partly owed spill is written twice, and the host's limit is on volume |
| A smaller ring | The stall's own blocks are the 8 GB |
| [Coded fragments](coded-fragments.md) | At 1.5 copies a stall would be about 6 GB. It is the one way left that takes no guess about the disk, and the riskiest |

## The page cache

The bypass for slow new pages is gone (81359dfb). With it, a fresh machine's first run of 18d105af again read 121 MB/s from the slow disk in its recovery. Without it no recovery from a total stall has read over 3.
It was not timed by itself, and the writer's copy into fresh memory still takes 25 µs a job at worst. Segments allocated ahead stay out, and were not run again.

The bypass above 400 MB/s stays. The peers' driver flat out for 15 s, in turn, on a disturbed host:

| | Jobs/s | µs a job |
|---|---|---|
| With it | 146,600, 125,100, 182,900 | 65, 80, 49 |
| Without | 116,300, 117,800, 169,800 | 74, 76, 47 |

It won each pair, by less than the runs' spread.

## A writer that waits for a core

7f0de629 takes the writer's time in the kernel's run queue off each write. **On real machines that changed little:** 27 servers with idle disks put payloads off 306 times in eight minutes, against 356 before.
Time that the host steals is not in that count, and may be the cause. It was not traced.

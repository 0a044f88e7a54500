# Writing a backlog once

## The problem

In a total stall nearly every job outlives its log segment and was copied to a spill file, so three replicas wrote it six times. At scale 2 of `brownout.json` that is 1.5 GB/s, which is
all that our disk gives. [spilling.md](spilling.md) had tried keeping the segments, and gave that up because the drain then read one job at a time.

## The roofline

A C program on a 32-core virtual machine, with other work going on:

| Random reads | A second | MB/s | CPU µs each |
|---|---|---|---|
| 5 KB, one at a time | 11,800 | 59 | 38 |
| 5 KB, 24 to 384 at once | 36,000 to 72,000 | 180 to 360 | 26 to 73 |
| 32 KB, direct, 24 at once | 56,000 | 1,830 | 31 |
| 128 KB, direct, 24 at once | 33,000 | 4,320 | 50 |

So a read costs as much as 70 KB, and no depth of queue gets 90,000 jobs a second out of this disk singly. A read has to serve several jobs, which takes either grouping by type or draining in log order.

| Design | Writes of a backlog, a replica | Reads a job in a cold drain |
|---|---|---|
| Copy and group by type, as before | 2 | About 0.2 |
| A stream of its own for backlogged types | 1, but two syncs for each commit | 1: a commit's hundred jobs cannot be grouped among 4,000 types |
| Followers keep, the leader copies | 1.33 | 0.2, and 1 after a failover |
| Keep, and read each job singly | 1 | 1 |
| **Keep, and drain in log order** | 1 | 0.03 for each pass over the backlog |

The separate stream was not built. It would help where a third of the traffic is backlogged, which still costs 1.3, but in a total stall the log is that stream already.

## Keeping

A spill whose segments are at least half full of live jobs makes hard links to them and writes only its index. A link needs no agreement between the log and the store at recovery:
the log never reuses a file with two names, and the store deletes a name that its index does not list. A copied directory works too.

- **Segments are shared by a node's shards.** Punching out each shard's entries would make them independent, but costs the disk an operation for each, and fails where entries share blocks.
  Instead segments are judged in aligned groups of ten, which all shards keep together and leave together.
- **The ring's reserve.** On a full disk the log lives on files that it can write again. Kept ones never come round, so while there are any the ring turns idle files back into spares, and gives none away with fewer than three.
- **Compaction waits.** Types share the workers evenly, so a drain leaves garbage everywhere at once. The old rule, to copy at a third of garbage, would have written two thirds of a backlog again just when the disk is busiest.
  A backlog that would be gone in ten minutes is now left alone, unless the quota is nearly used or only a sixteenth of a group is left. The price is that disk comes back late in a drain, not in step with it.
- **Salvage** first took a shard's jobs from a kept segment by their hashes. The simulator found a shard that had been removed, and so had no range, claiming everyone's. It now goes by the group in each log record.

## Draining

Even shares give each type a front of its own, and the rarer the type, the faster its front runs through the log. Reading ahead of every front reads the backlog many times.
So the leader holds the fast ones back. It reads one spill into the page cache when enough types wait at it, and reads on only as those jobs are taken. The common types then get the workers that the rare ones leave idle,
and all move together. A small lane of single reads, half of it for the rarest, keeps any type from waiting for the rest.

What went wrong on the way, with 400,000 to 450,000 jobs on a busy machine. These are single runs, and only their large differences mean anything.

| Version | Cold drain, jobs/s | Why |
|---|---|---|
| A read for each job | 52,500 | 285,000 reads |
| Pulls wait at the shard for their spill | 41,700 | A waiting pull holds its dispatcher's memory. A few hundred filled it, so the common types could not pull, and nobody took what was read |
| A waiting type is answered at once, and announced again later | 104,500 | 51,000 reads |

Two more guesses were wrong. A pass that read one span at a time took 150 to 400 ms beside the log's writes; with 16 under way it took about 25 to 55. And assuming a large cache until the first eviction
let those quick passes run through the whole backlog in a second, with a twentieth of it taken. The leader now reads ahead by a quarter of what the cache has been seen to hold, which starts at one spill and is found by sampling the spills that it has read.
Asking the system is one portable call, `isLoaded`. `RWF_NOWAIT` would be exact, but whether it starts a read depends on the kernel.

## Measurements

`./tidewater bench depth --jobs 1000000 --payload 5KB --disk-quota 10GB --arrivals 45000` beside `scripts/cap-cache DIR 600`, on otherwise idle 32-core virtual machines. A row is one run unless it lists several,
and rows are comparable only within a sitting. Bytes written are the servers' own count for a replica, over the second half of the fill and, after a semicolon, from fill to drain. The device counted 19.9 GB before the restart when keeping, and 34.3 when copying. Every run passed its checks.

| Sitting | Design | Written a payload byte | Fill, jobs/s | Drain, jobs/s | Reads in restart and drain |
|---|---|---|---|---|---|
| 1, alternating | Copy | 2.07, 2.09, 2.07 | 43,000, 48,000, 63,000 | 60,000, 130,000, 123,000 | 165,000 to 187,000 |
| | Keep, passes one read at a time | 1.05 each | 70,000, 85,000, 79,000 | 95,000, 97,000, 94,000 | 92,000 to 132,000 |
| 2 | **Keep, as chosen** | 1.05; 0.99 | 79,000 | **92,000** | 233,000 |
| | The same with no cap on the cache | 1.05; 0.99 | 88,000 | 91,000 | 144,000 |
| | The same with 4 reads under way | 1.05; 1.01 | 105,000 | 70,000 | 208,000 |
| | The same, twice as far ahead | 1.05; 0.97 | 87,000 | 84,000 | 253,000 |
| | [A read for each job](write-once-single-reads.patch) | 1.05; 0.97 | 73,000 | 83,000 | 915,000 |
| 3, with the drain yielding to enqueues | Copy | 2.09; 1.78 | 63,000 | 66,000 | 174,000 |
| | [The leader copies](write-once-leader-copies.patch) | 1.66; 1.49 | 70,000 | 64,000 | 197,000 |
| | Keep, read-ahead as a congestion window | 1.05; 1.06 and 0.99 | 108,000, 71,000 | 60,000, 68,000 | 803,000, 694,000 |
| | The same with no cap on the cache | 1.05; 1.27 | 101,000 | 52,000 | 232,000 |

The patches are on commit fe0cdc79. In the first sitting the host held up the cores during the first pair of runs, and two of the three runs that kept took only 32,000 and 34,000 arrivals a second; so did the last row, with 37,000.
Arrivals that finish at once are written on only two replicas, which is how a figure can be under 1. We did not trace the 1.27; a slow drain beside arrivals can near a 10 GB quota, and then kept segments are copied.

The congestion window grew with each pass and was halved by a harmful eviction. Its runs made three times the reads of the second sitting's, but the drain's meter arrived between them, so the cause is open. We went back to the rule that had been measured at the target.

## The stall

A copy of `brownout.json` with only its total stall, cut to 15 s, in the third sitting. One run each, and all three missed their limits.

| Scale | Design | Written, GB | Enqueue p99 before, in the stall, in the first 6 s after it, and later, ms |
|---|---|---|---|
| 1.5 | Copy | 32.0 | 22, 42, 66, 71 |
| 1.5 | Keep | 25.8 | 26, 40, 42, **2,599** |
| 2 | Keep | 35.4 | 52, 131, 1,949, 7,951 |

The late failure was new. Timing the checkpoints on a busy machine showed keeping at 150 to 350 ms, but 0.4 to 1.8 s for the copies late in the recovery, when fewer than half of the jobs survive. The files that replace kept segments are written past the page cache,
so those copies read the disk a span at a time, where they used to read memory. A copy now fetches its spans 16 at a time first. In one more run on the busy machine, the same node's slowest copy took 0.25 s, and the slowest of any node 0.7 s. Both of those runs were short of CPU throughout, so they show only the copy's cost. The stall has not been run on a quiet machine since.

## The choice

Keep, and drain in log order. It halves the writes and fills faster, and its cold drain is slower than that of grouped files on this disk, but met 90,000 a second beside 45,000 arrivals before the drain was metered.
Letting the leader copy saves far less than the arithmetic promised, and drained no faster. Single reads are nearly as fast on this disk, but take four times its operations, which a cloud volume does not have.

The worst case left is one type of a tenth of the backlog that drains alone from a cold disk. A pass is then no cheaper than single reads, and we estimate 40,000 jobs a second. Regrouping such a type while the disk is idle would help, and is not built.

## Why it was off for a time

That choice was made from `bench depth`, which judges throughput. The closing runs of `brownout-short.json` at scale 1, on an idle machine, then failed three times of three on enqueue p99: 45, 30 and 34 ms
against a limit of 25, where ff5f4c3 had 17. One run of each variant at 6f8e9ccf, on one seed, separated the two suspects:

| Spills | Threads gather under light load | Enqueue p99, ms | The same in the recovery | Server CPU a job, us |
|---|---|---|---|---|
| Keep | Yes | 53 | 83 | 157 |
| Keep | No | 27.7 | 37 | 158 |
| Copy | Yes | 20.9 | 21.6 | 130 |
| Copy | No | 21.0 | 24 | 151 |

We suspected the passes that read a whole spill beside the log's syncs, and made copying the default. [A trace](backlog-tails.md) later cleared the disk, and nodes now always keep dense segments.

## Single reads were no small lane

With the cache capped, the drain made about 700,000 reads for 1.7 million jobs. The lane of single reads takes its next turn as soon as the last has ended, so on a quick disk it supplied nearly half of the jobs, and the passes then read over them again.
It now rests while passes feed the workers, down to a ninth of the jobs. It does not rest for a trickle from the cache, so a type that is drained alone is as quick as before.

The same command as above, on 25 cores of a busy machine, one run each. The first also had a profiler running.

| | Drain, jobs/s | Reads | Written a payload byte, fill to drain |
|---|---|---|---|
| Single reads at will | 96,700 | About 700,000 | 0.97 |
| Single reads that rest | 113,000 | About 310,000 | 0.99 |

Three later runs on an otherwise idle machine were far apart. They drained 45,400, 79,100 and 130,400 jobs a second, and wrote 1.14, 1.37 and 1.02 bytes a byte from fill to drain. The first took only 31,000 arrivals a second.
We did not trace them. That kind of machine's disk [slows down](backlog-tails.md#collapses-at-scale-15) after 12 to 20 GB, and a slow drain beside arrivals nears the quota of 10 GB, where kept segments are copied. So both targets were met in three runs of five.

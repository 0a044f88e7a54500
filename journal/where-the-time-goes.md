# Where the time goes in the main job

**The machines were busy, and the tail lay at those that lost the most CPU to neighbours.** A server's own code used about a third of its machine. Work stayed on a starved machine while others had a quarter to two fifths idle.

## The questions

One machine has neither the disk nor the cores for these. Each was written down before its run.

1. In the whole hour at full size, on 27 servers of two cores, how far is each phase from the least time that those machines need? What do they do meanwhile, and why are the last ones last?
2. Do seats in the map and the stream of young jobs shorten the waits there?
3. Where does the system give way at ten times the load? Six servers of four cores take their share first.

## Method

Each figure is from a single run, on shared virtual machines whose network is a tunnel on their own cores. They were noisier than [the last time](small-machines.md): neighbours stole 15% on average, and over half of some machines.
The generators' lag was 6 ms or more at p99, so `bench` calls these runs void, and up to about 10 ms of each latency is theirs. Payloads were of 2 to 8 KB, and settings the defaults.

[A sampler](where-the-time-goes-sampler.py) read `/proc` and `/metrics` on each machine every 5 s. "Computing" is the server's user time. "Sending" is its kernel time plus the rest of the machine's busy time, which is nearly all the tunnel; it includes the kernel's part of file writes.
"On disk" is idle time with a disk call open. Shares are of both cores, averaged over the servers.

| Limit | How it was counted |
|---|---|
| The drain | The backlog over the database's spare rate, which is 66,000 less 13,500 calls a second |
| One enqueue | A [bare program](three-machines-bare.java) with the same replication and syncs, on the same machines just before, in nine teams of three |
| CPU | That program took 0.25 of a core a server, or 150 µs a job, and its tunnel 0.38 |

## The hour, before the redesigns

99183c2a ran `hour.json` on seed 70110: 45,000 jobs/s, with the database at a tenth from 60 to 3,660 s. A server was killed for 20 s at 1,500 s, and a zone cut off for 120 s at 2,400 s.
All 204,782,135 saved jobs were checked off. None was lost, and 40 ran an extra time.

The bare program's enqueue took 12 ms at the median and 62 ms at p99 in the middle team, and 28 to 139 ms at p99 over the teams.

| Phase, s | Limit | Half, 90%, last server done | Enqueue p50; p99, ms | Healthy wait p50; p99, ms | Computing, sending, on disk, stolen, idle, % |
|---|---|---|---|---|---|
| Calm, 30-60 | 12; 62 ms | Has no end | 17; 340 | 23; 397 | 17, 38, 3, 14, 28 |
| Slow database, 60-1,500 | The same | Has no end | 20; 715 | 27; 7,826 | 20, 38, 1, 15, 25 |
| Zone cut off, 2,400-2,520 | The same | Has no end | 39; 837 | 50; 11,584 | 16, 30, 1, 9, 44, with a third of them out |
| Zone back, 2,520-3,660 | The same | Has no end | 29; 661 | 36; **444,600** | 20, 38, 2, 15, 25 |
| Drain of 39 million, from 3,660 | 741 s | 725, 910, **940 s** | 44; 715 | 52; 324,865 | 21, 41, 1, 17, 20 |

The incident took 4,540 s against a limit of 4,341, and the drain 1.27 times its limit, with a long tail of 30 s. A server is done once it leads under 2,000 due jobs. The drain's shares are up to the 90%.
So the drain and the typical request are within about twice their limits. **The slowest 1% of enqueues took over ten times theirs,** and the worst healthy job waited 32 minutes.

- **What the threads waited for.** The log's thread ran for 28% of the time and waited for a core for 32%. The dispatcher's ran for 12% and waited for 25%. Disks were 15% busy.
- **Why the last were last.** All had about the same backlog. The last five lost 0.38 to 0.81 of their two cores to neighbours, and the first three 0.2.
- **Relief did not hold.** It was given 38 times, to the same few nodes again and again, and leads were handed over 664 times.

## Twenty minutes, after them

c267454c ran on the same machines, on seed 70114, with the database slow from 60 to 900 s. A server was killed for 15 s at 120 s, a zone cut off from 310 to 430 s, and three servers joined at 600 s. There was no time for a second hour.
The bare program took 15 and 69 ms in the middle team, and 26 to 205 ms at p99 over the teams.

| Phase, s | Limit | Half, 90%, last server done | Enqueue p50; p99, ms | Healthy wait p50; p99, ms | Computing, sending, on disk, stolen, idle, % |
|---|---|---|---|---|---|
| Calm, 30-60 | 15; 69 ms | Has no end | 21; 279 | 27; 290 | 19, 36, 2, 16, 25 |
| Slow database, 160-310 | The same | Has no end | 36; 503 | 41; 837 | 23, 39, 1, 18, 18 |
| Zone cut off, 310-430 | The same | Has no end | 161; **82,326** | 196; **195,105** | 18, 29, 0, 15, 38, with a third of them out |
| Zone back, 600-900 | The same | Has no end | 27; 661 | 31; 53,477 | 21, 38, 1, 17, 22 |
| Drain of 9 million, from 900 | 173 s | 165, 345 s, **never** | 30; 688 | 35; 76,115 | 19, 37, 1, 20, 22 |

With no fault, healthy jobs' p99 wait fell ninefold, and the worst from 289 s to 17. **The zone cut went worse, and the run failed:** 225,335 jobs were still waiting when the workers stopped, 345 s into the drain. All 53,325,887 saved jobs were checked off, which took 12 minutes of look-ups. None was lost, and 21,226 ran an extra time.

- **The cut.** Each team had two servers left, with three shards each. Four servers lost 0.45 to 1.07 of their cores and had 0.05 to 0.15 idle, while six others had 0.3 to 0.5 idle. One team fell to 2,200 of its 5,000 enqueues a second. Nobody was relieved.
  In the hour's cut no machine lost over 0.64, so the two runs do not show whether the code or the machines made the difference.
- **The drain's tail.** What was left lay in one team, whose first server lost over half of its CPU. Meanwhile the planner moved and split shards.
- **Owed payloads flapped** 1,438 times, on disks that were 15% busy. A writer that waits for a core passes for a slow disk.

An eight-minute run of e5dee800 on 30 other machines was checked off whole, with none of 20,419,269 lost. Its worst healthy waits were 2.0 s with no fault, 2.9 s at a kill, 18 s after the return, and 51 s around a zone cut of 60 s.
Its check called two jobs early. Both were undelayed, and seemed to start 5.5 ms before they were sent, in seconds when one generator's clock was 8.9 ms off.

## Past the limit

Six servers of four cores took 3,000 producers and 3,750 workers, at rates that rose to 56,250 jobs/s. The database slowed at 70 s, and a server was killed at 90. None of these runs was checked off.

| Build | The bare program's p99, ms | Enqueue p99 at 31,000 jobs/s, ms | At 56,250, before any fault | Saved a second, 120-160 s |
|---|---|---|---|---|
| 18d105af, on the next row's machines | | 302 | 2.6 to 4.2 s | 49,000 to 56,000 |
| 99183c2a | 26 to 247 | 80 | 7 to 8 s | 27,000 to 50,000 |
| e5dee800 | 60; one team fell behind | 4,519 | Over 47 s | 25,000 to 31,000 |
| c267454c | 55; 720 | 397 | 11 to 15 s | 44,000 to 46,000 |

The last two rows each had other machines, and one that lost half of its cores. A profile of the third row showed a storm of dials at the limit of 6,250 clients a node. The ports [now share descriptors](seats.md), and refused clients back off.

Six do not carry their share of 450,000, so 48 such servers were offered the load a server that six mostly did: 250,000 jobs/s, to 30,000 workers, at c267454c. The bare program carried that, with a p99 of 20 to 439 ms.

| Offered, jobs/s | Saved; finished a second | Enqueue p50; p99, ms | Computing, sending, on disk, stolen, idle, % |
|---|---|---|---|
| 100,000 | 100,264; 100,087 | 15; 155 | 12, 27, 2, 14, 44 |
| 180,000 | 176,324; 171,635 | 31; **42,264** | 18, 36, 2, 12, 31 |
| 250,000 | 226,937; 203,352 | 248; **137,078** | 26, 43, 1, 13, 17 |
| 350,000, after a brownout and a kill | 269,831; 248,483 | 1,630; over 1% unanswered | Not taken apart |

**It gave way at 180,000, with a third of the CPU idle.** At 250,000 the six busiest machines had under 0.25 of a core idle, and the idlest 1.6. On those six the optimising compiler took 0.44 to 0.75 of a core, twice the log's thread.
Of 49,317,798 saved jobs, 601,630 had not finished in time, and 593,770 of those were never looked up. The cluster still held 975,079, some from enqueues that got no answer. 305,987 ran an extra time.

## What stands in the way

1. **Load is placed by count, not by a machine's room.** A starved node's shards can go only to its two teammates, and its dispatching follows them. Seats could go to any idle node, and a team that stays short could give up a shard's copies.
2. **Overload costs CPU just when there is none.** Its code is compiled then, and jobs run twice. Leaders and dispatchers should shed a node before it gets there.
3. **Sending takes twice what computing does.** It follows packets, about three a job. The bare program's kernel and tunnel pay much of that too.

Our wrong guess was that cheaper hand-overs would be enough. They help where a machine has room, and do nothing where it has none.

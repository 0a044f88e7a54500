# Ten times the load, and calm faults

**Both aims are missed, and no run that was checked off lost a job.** On quiet machines a fault costs healthy jobs 1 to 20 s, where the aim is 3. Where neighbours take half of some machines they wait minutes.
Forty-eight servers keep up with 180,000 jobs/s. Offered 450,000, they save nearly all and finish about half.

## The questions

These need real machines, since one machine has neither their network's cost nor neighbours that take its CPU. Each question was written down before its run.

1. What do six servers of four cores carry for 3,000 producers and 3,750 workers, and what does the bare program carry there? Where does their CPU go?
2. Once work is placed by each machine's room, are faults calm on 27 servers of two cores? The old and the new build run the eight-minute incident in turn, on the same machines.
3. Do 48 servers of four cores then carry ten times the load, or what do they carry?
4. That run was not checked off. Do 48 servers that are overloaded, and lose one of their number, lose a job? Fewer servers cannot answer for them.
5. Does giving up roles, with its changed rules, help or harm when a zone of 27 servers is cut off? One build runs with and without it, in turn, three times each.
6. How does the whole hour go on those 27 servers with this release?

The [method](where-the-time-goes.md#method) is as before, and each figure is from one run. Each set of machines is another, and they differ more than the builds do.

## Twenty-seven servers of two cores

45,000 jobs/s for eight minutes, with the database slow from 60 to 360 s. All four runs were checked off whole: each saved 21 million jobs, and lost none.
Each cell has the enqueue p99 in ms, and then the longest wait of a healthy job in seconds.

| | First machines: 078c51e7 | With [a draft of room](room.md) | Second machines: 078c51e7 | 6795994e |
|---|---|---|---|---|
| The bare program's p99, by team | 20 to 191 | | 14 to 51 | |
| Calm, 40-60 s | 93; 0.4 | 90; 0.6 | 48; 0.2 | 56; 0.3 |
| The database slow, 60-120 | 123; 1.8 | 141; **3.8** | 169; 1.6 | 145; 2.4 |
| A server killed, 120-135 | 220; 1.3 | 460; **5.5** | 472; **3.7** | 584; **3.2** |
| It is back, 135-200 | 259; 2.7 | 251; 2.4 | 345; **3.9** | 497; **7.2** |
| A zone cut off, 200-260 | 628; **9.2** | 382; **5.1** | 678; **11.9** | 810; **19.9** |
| It is back, 260-300 | 1,172; **3.6** | 727; 2.8 | 1,876; **6.1** | 1,903; **15.9** |
| Three servers join, 300-360 | 101; 1.3 | 75; 0.9 | 108; 1.1 | 94; 1.5 |
| The drain, 360-480 | 101; 0.9 | 125; 1.4 | 118; **7.1** | 101; 0.9 |
| Extra runs | 102 | 60 | 37 | 30 |

The draft's nodes had 25 s less to warm up, and its cut came 4 s later. 6795994e still had [the keener beat](beat-by-need.md#taken-back). On the second machines the new build ran first.

Where the time went there, as computing, sending, on disk, stolen and idle, in percent of both cores:

| | 078c51e7 | 6795994e |
|---|---|---|
| Calm | 16, 45, 3, 2, 34 | 14, 43, 2, 2, 38 |
| The database slow | 21, 48, 2, 6, 22 | 18, 44, 1, 4, 32 |
| A zone cut off, with a third of them out | 16, 35, 1, 7, 41 | 14, 32, 0, 5, 48 |
| The drain | 17, 43, 1, 6, 33 | 16, 43, 1, 3, 35 |
| Packets that a server sent a second, while the database was slow | 4,296 | 3,483 |

- **The collapse that we had seen in a cut was mostly the machines.** Nearly the same code that made jobs wait six minutes on noisy machines made them wait 9 and 12 s on these.
- **Moves made their own trouble.** As the zone came back and caught up, eight nodes were called short within 6 s, and seats were passed from node to node for over 10 s. That is when the 15.9 s fell. [The rules were changed afterwards](room.md), and are compared below.
- **Payloads were still put off** 306 times against 356 on the first machines, though a writer's wait for a core no longer counts.

### With and without giving up roles

On a third set of machines, 2f13388d ran in turn with a copy of itself in which no node gives up a role (`RoomPlan` finds no holder short). Each run took 165 s: the database slow from 40 s, and a zone cut off from 70 to 110 s.
These machines were noisy. The bare program's p99 was 17 to 158 ms by team. The figures are the longest wait of a healthy job that started in each phase, in seconds, from the generators' logs.

| Run, in order | Gives up roles | Before the cut | In it | After it | Stolen before the cut: mean; worst server, % | Checked off |
|---|---|---|---|---|---|---|
| 1 | No | 9.2 | 39 | 86 | 11; 54 | None lost |
| 2 | Yes | 10.3 | 16 | 12 | 13; 61 | None lost |
| 3 | Yes | 0.9 | 10 | 4.1 | 9; 43 | None lost |
| 4 | No | 25 | 47 | 116 | 10; 44 | No |
| 5 | No | 5.0 | 39 | 92 | 8; 46 | No |
| 6 | Yes | 3.6 | 40 | 87 | 20; 59 | None lost |

**Giving up roles stays.** The worst waits were 16, 10 and 87 s with it, and 86, 116 and 92 without. Without it, a starved server kept its leads and had 2 or 3% idle through the cut. Run 6 shows its limit: with a fifth of all CPU stolen, two or three servers were full at once.
Runs 4 and 5 still had a few jobs starting when their 40 s of drain ended, and our schedule stopped the servers during the look-ups for the rest.

### The whole hour

bf211406 ran `hour.json` with payloads of 2 to 8 KB on that third set of machines, on seed 70420. A server was killed for 20 s at 1,500 s, and a zone cut off for 120 s at 2,405 s.
**All 205,263,585 saved jobs were checked off. None was lost,** and 146 ran again. The database was used to 96% while it was slow. The run is void as a timing, since the generators lagged by 9 ms at p99.

| Phase, s | Enqueue p50; p99, ms | Healthy wait p50, ms | Its p99; longest, s | Computing, sending, on disk, stolen, idle, % |
|---|---|---|---|---|
| Calm, 30-60 | 27; 3,064 | 31 | 2.6; 13 | 19, 34, 2, 12, 32 |
| Slow database, 60-1,500 | 21; 2,086 | 28 | 1.8; 96 | 20, 37, 2, 12, 30 |
| A kill, 1,500-1,560 | 29; 2,782 | 40 | 2.7; 21 | |
| Zone cut off, 2,400-2,520 | 38; 3,508 | 47 | 42; 162 | 16, 29, 1, 11, 44 |
| Zone back, 2,520-2,700 | 42; 3,198 | 53 | 8.4; 362 | |
| Later, 2,700-3,660 | 36; 1,786 | 46 | 3.6; **648** | 21, 37, 1, 18, 23 |
| Drain, 3,660-4,560 | 35; 1,746 | 50 | **226**; 387 | 21, 41, 2, 14, 22 |

**It missed its limits on latency by far.** The drain was late too: 275,008 jobs waited near 4,560 s, where the database allows an end at 4,401. None did 45 s after the producers stopped.
[The earlier hour](where-the-time-goes.md#the-hour-before-the-redesigns) ran on other machines, so the two are no comparison of builds. It had a better enqueue p99, of 0.7 s, and worse waits, of up to 32 minutes.

- **Roles never came to rest.** Nodes were called short 377 times, and workers were moved 1,039 times, or every 4 s. In the one span that we read, three seats moved within 5 s, one of them twice. Healthy jobs' waits began to grow a second later, and reached 37 s, while enqueues stayed under 0.6 s.
  So giving up roles helps in a short cut, but on machines whose CPU keeps changing its moves are themselves a likely cause of the long waits. The hour was not run without it.
- **The enqueue p99 of 2 s was not traced.** In half of the seconds from 60 to 1,500, four generators had no enqueue over 0.24 s. The fifth had 0.6 s, and lost 31% of its CPU.
- Payloads were put off 5,093 times, on disks that wrote 13 to 20 MB/s. No link was taken for lossy.

## Six servers of four cores

With no fault, six quiet servers carried their share of ten times the load at 078c51e7. The bare program's p99 at 56,250 was 32 and 55 ms. None of 5.7 million jobs was lost.

| Jobs/s | Enqueue p50; p99, ms | Longest healthy wait, ms | Computing, sending, on disk, stolen, idle, % |
|---|---|---|---|
| 31,000 | 11; 44 | 168 | 19, 39, 2, 3, 36 |
| 42,000 | 12; 99 | 285 | 15, 38, 2, 6, 39 |
| 56,250 | 15; 107 | 350 | 17, 41, 1, 5, 35 |

**They do not carry it through a brownout.** In the next run enqueues took seconds from 20 s into it, before any kill. The optimising compiler then took 0.33 of a core, and 0.61 after the kill, against the log's 0.4.
Enqueue p99 reached 60 s and healthy waits 120 s. All 12 million jobs were checked off, none was lost, and 12,840 ran again. Such a machine is in effect full with a fifth of it idle, as each thread then waits for a core about as long as it runs.

On other machines, one of the six lost half of its cores, and a372317d was behind before the brownout. It lost none of 12 million, and 747 ran again.
Three of those servers had the compiler's speculation turned off (`PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0`). In the brownout their compilers took 0.14 to 0.29 of a core against 0.17 to 0.36, which is no clear gain.

## Forty-eight servers of four cores

Six do not pass, so bb611cae was offered only 250,000 jobs/s, for 30,000 workers. At 450,000 the bare program had a p99 of 67 to 1,200 ms in 13 teams, fell behind in two, and gave no figure in one.

| Offered, jobs/s | Saved a second | Computing, sending, on disk, stolen, idle, % | The compiler, cores |
|---|---|---|---|
| 100,000 | 100,000 | 15, 24, 2, 16, 43 | 0.19 |
| 180,000 | 167,000 | 31, 35, 1, 14, 20 | 0.53 |
| 250,000 | 226,000 | 33, 37, 1, 13, 16 | 0.54 |
| With the database slow | 231,000 | 29, 38, 1, 14, 19 | 0.32 |

**The run failed, and was not checked off.** Some servers lost 60% of their cores to neighbours. Healthy jobs waited 10 s at 100,000 jobs/s, and over four minutes by the end, with millions unfinished.
Several generators lost 30 to 49% of their cores too, so the workers were part of the limit. One ran out of open files as it wrote its records, and without that part there can be no merge.

### Checked off

2f13388d ran twice on other machines, with 24 generators of eight cores for 30,000 workers. In each run the database was slow for a while, and a server was killed for 15 s. **Every job was checked off, and none was lost.**
Both runs are void as timings: the generators lost 22 to 56% of their CPU to neighbours, and lagged by 9 and 129 ms at p99. Where a row spans several windows, each latency is from the worst.

| Offered, jobs/s | Saved a second | Enqueue p50; p99 | Healthy wait p99; longest | Computing, sending, on disk, stolen, idle, % |
|---|---|---|---|---|
| 100,000 | 100,000 | 14; 302 ms | 0.2; 14 s | 11, 23, 2, 16, 47 |
| 180,000 | 179,000 | 17; 534 ms | 0.3; 3.6 s | 13, 32, 2, 12, 41 |
| 250,000 | 244,000 | 66 ms; 4.3 s | 11; 72 s | 24, 37, 1, 15, 23 |
| 250,000, slow database and a kill | 243,000 | 104 ms; 4.7 s | 42; 72 s | 27, 38, 1, 11, 23 |
| The second run: 450,000 | 437,000 | 0.8; 15 s | 279; 315 s | 33, 40, 0, 13, 13 |
| 450,000, slow database and a kill | 418,000 | 0.7; 194 s | 261; 300 s | 28, 43, 1, 12, 16 |

The first run saved 30,664,028 jobs, and 13 ran again. The second saved 94,578,264, and 1,115,803 ran again. It had 40.6 million waiting at its end. Most of them had run 50 s later, and the last after about 160 s. The cluster then had no unfinished job.
The merges took 28 s and under 100 s. That the earlier 48 gave way at 180,000 and these did not may be the machines or the eight more generators.

**The roofline.** At 180,000 a second a server spent 1.8 cores on 3,700 jobs/s, of which 0.85 was its own process. So ten times the load needs about 4.5 of its 4 cores at that cost, of which neighbours leave it 3.5. Larger batches brought 9,100 jobs/s down to 2.9 cores, but only by waiting.

## What stands in the way

1. **The network's tunnel takes about 30% of each machine,** more than the server's own code. It follows packets, and a producer that sends little costs [three a job](beat-by-need.md#what-a-job-sends).
2. **The compiler takes half a core just when a node has none,** as spills, pulls and overload run for the first time. A rehearsal of those paths before a node serves has not been tried at this size.
3. **A seat's move costs healthy jobs a second or two in a brownout,** so moving work pays only where a machine is far worse than the rest.

The load tool now opens its records' file before it connects, so that a generator that uses up its open files still leaves its part.

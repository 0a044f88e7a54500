# Taking work off the log's loop

## The problem

The log's loop sets the limit at scale 2, and the aim was also 0.75 of 18d105af's CPU a job. **Neither aim is shown to hold, and these changes cannot reach the second.** No run here was on an idle machine.

Every figure is one run under async-profiler, in µs a job, with the nodes and the load on 4 cores of a busy machine, and the data in memory. The workload is the brownout's mix, with a warm-up, a calm, a total stall and its recovery.
Three nodes can carry only scale 0.15 there. Costs for each entry and tick then weigh several times more than at scale 1, and the compiler is still at work after two minutes. One node carries 0.4, which loads its loop as scale 1.2 would.

## Where the time goes

One node at 99183c2a, at 18,000 jobs/s:

| | Log's loop | Producers' sockets | Workers' sockets | Dispatcher | Log's writer | Optimising compiler |
|---|---|---|---|---|---|---|
| Calm | 21.8 | 17.7 | 12.9 | 10.8 | 5.7 | 14.3 |
| Stall | 22.0 | 19.0 | 7.0 | 9.1 | 4.2 | 12.5 |
| Recovery | 21.6 | 13.7 | 23.5 | 17.1 | 2.4 | 10.6 |

| The loop in the recovery | µs |
|---|---|
| Applying entries | 4.7, of which decoding jobs' heads is 0.12, and the `Changes` 0.31 |
| Admitting enqueues | 3.6, of which writing the record is 0.7 |
| Reading enqueues in, and answering them | 3.0 |
| Pulls | 2.9 |
| Outcomes | 1.4 |
| Ticks | 1.2 |
| Feeds and lanes; the log's writer's wake-up; sealing entries | 0.9; 0.9; 0.4 |

**The wrong guess was that replicas spend their time decoding.** They spend it finding things: a type's row, a job's row, its place in the table of IDs and in the relay's. No line has a twentieth of the loop.
The loop is about a quarter of the servers' CPU, so even an empty one would only just give 0.75.

A watchdog sampled rounds of over 2 ms of CPU. Three fifths of its samples were ordinary flushes of large batches, a sixth statistics by type, and a sixth ticks. Taking in a spill was 2%.

## The wait for peers' clocks

[It was suspected](cost-of-right-answers.md) of making a job 11% dearer. On three nodes, `DatedMessages` and the handling of its questions took 1.0 to 2.5 µs, which is 0.4 to 1.1% of all but the compiler. Their packets and wake-ups are not in that figure.
So it is not the cause, if there is one. Only a stream for each enqueue, and the work of an idle flush, were removed.

| Three nodes, scale 0.15, without the compiler | Calm | Stall | Recovery |
|---|---|---|---|
| 18d105af | 224 | 254 | 259 |
| d6fce8e6, with all of the changes below and others' | 236 | 223 | 252 |
| The loop alone, in the same order | 84, 94 | 93, 85 | 84, 90 |
| Applying entries, on all three | 14.8, 15.2 | 18.1, 15.9 | 18.7, 17.7 |

Like runs differ by more than any of these pairs. Both runs were void for the generator's lag.

## Columns

An entry lists its jobs' numbers and lengths after the records. So a follower can pass over a job without touching it, and an entry can be [cut](../docs/internals/formats.md) to its jobs' descriptions. By itself this saves no CPU.

| Also in columns | Why not |
|---|---|
| Hashes | Built (93fe0e5c) and taken out. Hashing an ID is about as cheap as reading nine bytes of varint, and the leader had to hash it once more. The larger entries also moved the fixtures of two tests |
| IDs and names | About 70 more bytes a job on every disk, where bytes are the limit |
| Lanes, by a list in each entry | Most of an entry's jobs are of different types, so the look-ups would remain |
| Marks | About 0.2 µs over three replicas, by estimate |

## Followers apply late

A busy follower takes entries in batches of 50 ms, and applies a batch once it has read which jobs the next one finishes. The store is always whole at its applied index, so nothing else needs to know.
The other design was to keep new jobs in a waiting list inside `HotJobs`. Each of its readers would then have had to empty that first.

In the calm above, adding and removing rows on all three nodes fell from 4.7 to 3.0 µs, and applying marks from 1.1 to 0.7. The whole of applying did not move, as its other parts rose by as much. Under a backlog few jobs finish so soon, and little is skipped.

Two slips:

- At first every group applied late, the control group too, which would have held up each new map. A machine now asks for it.
- A late entry called off a catch-up that had begun meanwhile. A second pass ended at the same place, and the first one's checkpoint was taken for it, which then stopped the node (simulator seed 308). An installation is now known by identity, and a follower that must fetch the state first applies all that it has.

## Not built

| Design | What it could gain |
|---|---|
| A job stays one slice of bytes from socket to worker | With payloads of 64 to 100 bytes, the one node's loop took 17.1, 20.1 and 19.5 µs, so payloads are about a tenth of it. The calm figure is lower by as much as the dispatcher's, which copies none. Encoding and decoding jobs on other threads is about 2 µs more. The entry would have to become a list of slices in consensus, the log's writer and the codec |
| One row for each type on the leader, found once | About 1 µs, by a count of cache lines |
| Tables that keep neighbouring numbers together, in the relay and the dispatcher | About 0.7 µs, likewise |
| A loop for each shard | Three nodes lead one shard each, so it moves only the followers' work, unless shards are doubled too. It needs a log, a quota and connections for each loop. It is the only design here that raises the limit by much, and it saves no CPU |

The steady clock no longer makes three objects for each reading. The profile had given those 1.4 µs, and the clock's whole share did not clearly move: 2.3 to 2.8 before, and 1.7 to 2.8 after.

## A second look, on a quiet machine

**A job still costs what it did at 18d105af, and we found nothing in the loops that would take a quarter off.** These are single runs of 18d105af and 078c51e7, in that order, on one quiet 32-core machine: a calm, a total stall and its recovery. Each cell is µs a job, old and then new.

| | Scale 1 on disk: calm | Recovery | Scale 2 in memory: calm | Recovery | Its busiest thread, % of a core |
|---|---|---|---|---|---|
| All | 109, 121 | 156, 165 | 79, 77 | 129, 122 | |
| The log's loop | 21, 23 | 30, 33 | 18, 17 | 21, 24 | 66, 72 |
| Producers' sockets | 18, 20 | 20, 19 | 19, 18 | 13, 18 | 55, 55 |
| Workers' sockets | 10, 11 | 28, 34 | 10, 10 | 20, 24 | 33, 36 |
| The dispatcher | 6.8, 7.4 | 18, 20 | 6.7, 6.5 | 12, 15 | 36, 45 |
| The log's writer | 13, 14 | 13, 8 | 4.7, 4.5 | 25, 6 | 79, 20 |
| The optimising compiler | 14, 16 | 10, 12 | 7.4, 6.6 | 8.6, 6.3 | |

At scale 1 the new build is about a tenth dearer on most threads, and the generators were 3 to 9% dearer too. At scale 2 the calms are level, and the recoveries do not compare: the old build ran first, met fresh memory and fell behind.

- **No thread was full at scale 2.** The log's loop was the busiest at 72%, with the machine at 64%. So a loop for each shard would not raise that limit yet, and was not built. That loop did [wait for the dispatcher's lock](long-rounds.md) at each heartbeat, which no figure of CPU shows. Whether that was the slow recovery's cause is not known.
- **The new mechanisms' own code is 3 to 4%.** That is the share of samples in classes that 18d105af lacks, without the compilers, on three one-core nodes at scale 0.15. Some of those classes replaced others. Only `Shortages` passed 1%, in the stall. Their packets and the older code that they call are not in the figure.
- **One slice of bytes is worth about 3% of the loop.** On one node, copying payloads into the entry was 1.7% of it, and copying the entry 1%. It was not built.
- **The profile has no peak.** The largest lines are finding a type's row, twice, at 4.6% of the loop together, and reading the clock, at 1.5 to 2% of the whole process.

The loop and the dispatcher together are 28 of a calm job's 109 µs. A quarter off the whole would take all of both.

With 40,000 types one node's dispatcher took 15 µs a job against 10, on full cores. It spent 14% reviewing waiting types, 9% in `Prefetcher.unblock` and 3% on the census. Those decide who runs, and their cost is unchanged.

`many-types.json` then ran whole on a quiet 32-core machine, on disk, in turn with 18d105af and on three seeds. 93f9752a has the changes of [long-rounds](long-rounds.md) among many others. **It is still dearer, and has the worse tail in each pair.**

| | Passed | Enqueue p99, ms | µs a job |
|---|---|---|---|
| 93f9752a | 2 of 3 | **30.7**, 18.5, 21.1 | 204, 168, 171 |
| 18d105af | 3 of 3 | 24.6, 17.4, 18.0 | 190, 161, 154 |

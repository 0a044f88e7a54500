# The tail that was blamed on kept segments

## The problem

With segments kept, `brownout-short.json` missed its enqueue p99 of 25 ms five times of five, and so [keeping was switched off](write-once.md#why-it-was-off-for-a-time). The suspect was the disk:
passes that read a whole spill, beside the log's syncs. Nobody had looked.

## The trace

The workload was `brownout-short.json` with only its total stall, 12 s long, at scale 1, on commit 607fc568. The nodes and the generator had 25 cores of a busy 32-core virtual machine.
The JDK's flight recorder timed every write of the log, round of the log's thread, checkpoint, pass and delete of over 3 ms (`jdk.MethodTrace`, which needs no change of code). `perf` followed the scheduler in a second run.

| In 40 s, on three nodes | 6 to 12 ms | 12 to 25 | 25 to 50 | More |
|---|---|---|---|---|
| A write of the log with its sync | 216 | 17 | 0 | 0 |
| A pass or a turn of single reads | 1 | 2 | 0 | 0 |
| A stall for the collector | 0 | 0 | 0 | 0 |
| A round of the log's thread, when it had a thread of its own | 223 | 63 | 23 | 1 |
| Of those, taking in a finished checkpoint | 32 | 3 | 1 | 0 |

So the guess was wrong: the tail was on the log's thread, and the disk played a small part. It had two sources.

- **Spills came all at once.** The log asks for a quarter of its ring at a time. Every two seconds each node began and took in six spills within 150 ms, at 3 to 11 ms each, and all three nodes did so together.
  That is 7% of the time, which is enough to set a p99. Copying had hidden it, because copies take turns at the disk and so end at different times.
- **The thread waited for a core** at the first spills and in the first seconds of the drain. The three threads' time in the run queue rose from 1% to between 15 and 56%, while the compiler took three to six cores.
  A node threw away compiled code some 450 times in those 15 s.

## What changed

| Change | Why |
|---|---|
| Checkpoints get a sixteenth of the log's thread, by its own clock | The pauses no longer add up. A node that is short of log, memory or disk does not wait |
| A spill is chosen and taken in by plain loops over pages, and a type's new counts replace the old without a look-up | The pauses are shorter |
| A spill has at most 16,384 small jobs or 4,096 statuses until the backlog is deep | A job with a status takes 1.5 µs to leave memory, which made pauses of 15 to 19 ms in `delays.json`. Memory also swings less |
| Large writes to new files pass the page cache by only while new pages are measured to be slow | Any hiccup made a large write, and the drain then read those jobs from the disk one at a time |
| A new segment takes two syncs, not four | A stall begins eight segments a second |
| The log reuses a kept file that has emptied | Its writer had deleted the last name, and waited 15 to 24 ms for the discard |
| The scrub fetches exactly what it checks | The kernel read 12 MB ahead of it, and the log's syncs took 9 to 17 ms on all three nodes |

The stall, 16 s long, on an otherwise idle 32-core virtual machine. The sides took turns, with a new seed for each run. Before is 0939ee48; after has the first, second, fourth, fifth and last changes, and the smaller spills of statuses.
The host took 12 core-seconds from the first run before, and at most 3 from any other.

| | Before | After |
|---|---|---|
| Enqueue p99 in the stall, ms | 30.9, 24.3, 24.3 | 19.3, 19.3, 20.6 |
| The same in the first 6 s of the drain | 52.8, 24.7, 37.2 | 27.3, 28.7, 46 |
| The same over the run | 45, 23.6, 25.4 | 22.4, 24.2, 27 |
| Reads of the disk | 125,000, 73,000, 66,000 | 20,000, 3,000, 600 |
| Server CPU a job, µs | 204, 173, 173 | 180, 170, 175 |

The stall's tail is fixed, and the reads are gone. The start of the drain is not changed by any of this: it is a shortage of cores. The changes were not timed one by one.

We did not build the adoption of a spill in slices. A job would be both hot and cold for a while, and every reader of the store would have to allow for that. Nor are new segment files made ahead of need:
opening one and filling out the last took over 6 ms in 4 of about 750 cases.

## The CPU of a cold job

Shares of one core on three nodes while 90,000 jobs a second drain, from a profile of one run each:

| | Before | After | Change |
|---|---|---|---|
| Checkpoints, copies and trimming | 48 | 28 | Jobs that wait behind a drain are kept, where they were copied seconds before they finished. Kept segments no longer hurry checkpoints, since nothing can be trimmed from them. Followers make one every 3 s |
| Seeking a type's retries in the index | 15 | 11 | A pull does not look for them while older jobs wait |
| Readers going to sleep and waking | 11 | 6 | The reads of one round share a task |

We had guessed that pulls were of three or four jobs, and that their number was the cost. They average over fifteen, and most of a read is the system call and the copy.

## Collapses at scale 1.5

With a stall of 18 s at scale 1.5, most runs fell seconds behind some way into the recovery, on a machine with idle cores. The first guess was a full log. On a machine whose host took a third of the CPU,
a checkpoint did wait up to 1.2 s, twice, for the reads that had begun before it, and the log grew to 73% full. So a shard now reads at most 4,096 jobs of its backlog at a time (`PullWindow`).
That bounds the queue that a checkpoint waits behind, but no gain from it was measured, and it was not the cause: in six more runs, three with it and three without, the log never passed 56%.

The second guess was slow new pages of the cache. Six runs split the log's writes into copy and sync, half of them with every large write passing the cache by, as before. Two of each three collapsed.
In each collapse the device's own mean time for a write rose from about 0.25 ms to 4 ms or more, and it took about 450 MB/s where 555 were needed. Nearly all of those writes were direct, and under 2% of the CPU was stolen.
It came after 12 to 20 GB had been written to new blocks, so we suppose that the host's cache was full. A long stall on such a disk is limited to about scale 1.2, although a short fill runs at three times that.
Giving emptied segments back to the log, so that it writes over old blocks, might help late in a drain, and is built only for those that are still in its ring.

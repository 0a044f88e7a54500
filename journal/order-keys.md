# Order keys, with no memory for a key

A key's jobs must start one at a time, in order. There may be millions of keys, with most of their jobs on disk, and jobs without a key must not pay for it.
[The manual](../docs/internals/order.md) says what was built. Only that design was built: the others below were weighed on paper.

## Where a line is kept

| Option | Against it |
|---|---|
| A map of every key, in memory | Grows with the keys |
| A RocksDB row for each job, or a counter for each key | A write and a deletion for each job, which [cost too much](depth.md) before. A counter must also be replicated, split and backed up |
| **A sorted table for each spill, which checkpoints merge** | A read looks in several tables, and passes over finished jobs. Filters skip most tables, and the bitmaps say what is live |

Everything is derived from the jobs' records and statuses. A split's child writes its own tables, and a restore enqueues in order.

## Who gives the next turn

A job can end in a dozen ways, and [each must wake its successor](run-again.md). If that is cold, the leader must read before it knows which job it is.

| Option | Against it |
|---|---|
| Always in the entry that ends the job | Every ending would wait for the disk, and a purge for millions of reads |
| Leave a marker in the log until the turn is given | One more status for each job, and a new thing to split |
| **Later if need be, with order enforced at the lease** | A new leader must walk the start of every line, for the turns that were still owed |

So being blocked only keeps a job from the dispatchers. A keyed job starts once its lease is in the log, and the leader checks the line before it records that.
A missed wake is then a delay, never a wrong order. The lease also starts the read for the successor, which so mostly gets its turn in the same entry after all.

`DeepLinesTest` found the one fault in this: the walk took a job whose ending was proposed, and not yet applied, for the holder of its key.

Two other things were rejected. Running a key's next job at once, ahead of other keys, would save reads and starve short lines.
Filing a blocked job in its lane from the start would save its status, but the lane's cursor would have to go back over long lines for each turn.

## Figures

`bench depth --jobs 2000000`, with three nodes and payloads of 64 B. The keyed runs add `--keys 1000000`. Each cell is one run, unless it has two figures.

| | No keys | A million keys | Share |
|---|---|---|---|
| **32 quiet cores**, with both steps below | | | |
| Drain from disk, jobs/s | 294,600 | 55,400 | **19%** |
| Its server CPU a job, µs | 69 | 201 | |
| Drain from memory, jobs/s | 238,100 | 124,700 | 52% |
| Fill, jobs/s | 372,800 | 155,800 | 42% |
| **Six cores of a busy machine**, drain from disk | | | |
| The first build, 06ea920f, jobs/s | 120,300 | 20,400 and 25,900 | 17 and 22% |
| Its server CPU a job, µs | 44 | 269 and 219 | |
| With both steps, and other changes, jobs/s | 143,400 | 27,300 | 19% |
| Its server CPU a job, µs | 37 | 177 | |

**The aim, half the plain rate, was missed.** Half is also about the roofline of this design: even in memory, a keyed job needs a lease in the log and a turn, where a short plain job needs only its end.

The riskiest part was thought to be reading the lines. In the first build that took 2% of the CPU, while status rows in RocksDB took 15% to read and 6% to write. A plain job that is drained has no such row.
Two steps followed, which were not measured apart. They may have saved CPU, but the share of the plain rate did not move.

| Commit | Step |
|---|---|
| dd46a41a | Read no status row for a job that ends before its first status is written |
| 9a4c1985 | Keep only a bit, and no row, for a job that is spilled while blocked |

[A later entry](key-turns.md) has the steps that followed.

## Memory

At two million jobs the keyed runs report 57 to 74 B a job a replica, against 10 to 19. To see whether that grows with the lines, one run filled `--jobs 8000000 --keys 4000000`, with a heap histogram at each fifth. These are MB, as a mean of three nodes.

| Millions of jobs | 1.6 | 3.2 | 4.8 | 6.4 | 8 | 8, settled |
|---|---|---|---|---|---|---|
| Live heap | 267 | 321 | 344 | 391 | 375 | 277 |
| `Front`, the object for a line | 4.6 | 6.8 | 4.1 | 6.6 | 4.5 | 2.1 |
| Arrays of longs, with the filters among them | 32 | 46 | 48 | 58 | 66 | 42 |

So most of it is hot jobs and unwritten statuses, which have a budget, as the filters do. What does grow is a few bits for each job, and a fence for every 128.
Anonymous memory was 2.0 to 2.9 GB a node while it filled, and 1.1 to 1.6 GB once settled. That was not broken down.

## One key

`hot-key.json` keeps up with 100 jobs/s on the six cores. A job waits 4.6 ms for its turn at the median, which suggests a ceiling near 200. That was not tried.

# Order keys, with no memory for a key

A key's jobs must start one at a time, in order. There may be millions of keys, with most of their jobs on disk, and jobs without a key must not pay for it.
[The manual](../docs/order.md#how-it-works) says what was built. Only that design was built: the others below were weighed on paper.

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

Three nodes and the generator on six cores of a busy machine, with `bench depth --jobs 2000000` and payloads of 64 B. The keyed runs add `--keys 1000000`, and are of the first build, 06ea920f.

| | No keys, one run | A million keys, two runs |
|---|---|---|
| Drain from disk, jobs/s | 120,300 | 20,400 and 25,900 |
| Its server CPU a job, µs | 44 | 269 and 219 |
| Drain from memory, jobs/s | 101,800 | 49,500 to 66,200 |
| Fill, jobs/s | 171,000 | 68,000 to 79,000 |
| Bytes of memory a job a replica | 19 | 61 to 66 |

**The aim, half the plain rate, was missed.** The riskiest part was thought to be reading the lines, but that took 2% of the CPU.
Status rows in RocksDB took 15% to read and 6% to write, and preparing checkpoints 14%. A plain job that is drained has no status at all.

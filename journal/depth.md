# Making depth cheap

The shallow figures here were too high, and the tables have since left RocksDB: see [index-blobs.md](index-blobs.md).

## The problem

With 50 million small jobs waiting, enqueue and drain cost 2.7 times the shallow CPU, a repeated ID 16 times, and each job 8.3 bytes of memory and
288 of disk. A profile of one replica on a 4-core machine (commit 9711f1f, `bench depth --jobs 30000000 --nodes 1`) said where:

| µs a job | Fill, of 24 | Start of the drain, of about 100 |
|---|---|---|
| Putting or deleting ID rows, sorting them, and looking them up | 5.2 | 2.5 |
| RocksDB's flushes and compactions | 4.9 | 10.5 |
| Scanning ID rows to rebuild the filter | 0.9 | 14.5 |
| Finding a finished job's type and length | | 7.5 |
| Seeking a type's next few slots | | 20.5 |
| Opening and reading spill files | | 10 |

The first three are one decision: a row for each ID, under a random key. The last three come from 4,000 types draining at once. Each is at
another place in the backlog, so nearly every job is alone in its block of the index and in its file.

## Designs for IDs

- **Tune RocksDB.** A memtable insertion, a tombstone and several compactions a key would remain. Not tried.
- **No index on disk:** a leader's table in memory from hash to row of slots, about four bytes a job. It writes nothing. But a new leader could take
  no job until it had read every slot, or else all three replicas pay the memory. Not built.
- **Immutable tables, merged by checkpoints.** Built. A spill writes one table of eight bytes a job, in rows of up to 512. Six of like size are merged into
  one, a slice of the hashes at each checkpoint. There are no tombstones, as the bitmaps already say which jobs exist. A table never changes, so its
  filter is built once, by a sequential read.

The tables are rows in RocksDB rather than files. That costs a few more copies of eight bytes, and gives atomic writes, checksums, handling of a
full disk and the simulator's fake for nothing. The design that it replaced is the parent of commit cfbcf58.

The price: the index no longer has the IDs, so a repeat reads the job's record to compare them whole. If that record is damaged, the answer is
`unknown` until a peer has mended it. Trusting 63 bits of hash there would have been simpler, and would break the promise.

## Steps

`bench depth --jobs 30000000`, three nodes and the generator on one 8-core machine, one run each. Server CPU a job in µs, shallow and deep:

| | Enqueue | Repeat | Drain |
|---|---|---|---|
| ID tables; slots packed by column; a brief copy of lane and length for sweeps; no LZ4; small jobs spill early | 15.1, 18.3 | 7.6, 44 | 16.5, 22.9 |
| And: 40 slots of a type read ahead, 512 spill files kept open, 50,000 jobs a file | 12.9, 17.7 | 10.3, 63 | 19.0, 19.4 |

The shallow figures come from 300,000 jobs and move by 15% between runs, so a ratio from one run is rough. The deep repeat is timed just after the
fill, and pays for the compactions that are still running: a profile put the look-up itself at 20 µs, in three page-cache reads (bucket, slots, record).
No design that reads a disk brings that within 20% of a hash map, and one that does not needs the IDs in memory.

## Memory

Wrong guess: that the 8.3 bytes were filters and the index's cache. The design's own growth is two bytes a job on one replica of three, and the rest
was fixed costs filling up, divided by the jobs:

- Hot jobs, at 160 bytes each, could take an eighth of the heap before any were spilled. Small jobs now go once 60,000 wait in a shard.
  Large ones do not, as spilling them early would double the writes of a stall that lasts seconds.
- RocksDB's cache and write buffers: 128 MB, now 48.
- G1's tables for a heap that had grown to its limit, some 40 MB. The benchmark read them while the heap was shrinking, and now waits for that.
  **This part of the gain is a change in the measurement.**

Then two runs at 50 million gave 12 and 16 bytes a job. The wrong guesses, in order: hot jobs that spilling had not caught up with (the benchmark now waits,
and a leader's hash table shrinks; neither helped), a runaway compilation, and Netty's allocator (a change of allocator and a leak detector cleared it).
The JVM's native memory tracking showed up to 1 GB of "Other". Spills had just begun to write past the page cache, on threads that also read through it, and for that the JDK drops a
thread's temporary buffer unfreed if it is not aligned. With a buffer of `ChannelFile`'s own the figure fell to 2.5. Spills have since gone back to the cache.

## Large jobs with little page cache

Each node in a 2 GB cgroup, a million jobs of 5 KB, and 45,000 more a second during the drain. The three nodes share one disk, which wrote and read about
780 MB/s each at once. Part of the reading is the log being read back for a spill, after its pages were evicted.

Tried: spill at once whatever waits behind a cold backlog of four files, while it is still cached ([depth-spill-early.patch](depth-spill-early.patch), on
commit 2ade3a3). Jobs/s drained, one run each; the host grew much busier after the first:

| Kernel read-ahead | As it is | Spilling early |
|---|---|---|
| 8 MB | 52,600 | 39,900 |
| 128 KB | 35,700 | 34,700 |

That shows no gain, and is too noisy to show a loss. It was dropped.

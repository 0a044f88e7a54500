# What a stall asks of the disk

## The problem

At scale 2 of the brownout, two runs held 90,000 jobs/s for ten seconds of a total stall, and then fell to about 50,000 for good. Three nodes were writing some 870 MB/s to one disk.

## The roofline

Three writers of 1 MB, direct and synced, without Tidewater. One run on one 32-core virtual machine, whose host was busy.

| Blocks | MiB/s |
|---|---|
| A ring of 1.5 GB | Mostly 1,400 to 1,900 |
| New, the first 15 GB | About 950 |
| New, after that | Mostly about 320 |
| The same 25 GB again | Mostly about 330, with bursts of 1,400 |

We suppose that the host's cache fills. On another host, much the same code took a stall of 20 s at 820 to 860 MB/s with no such fall. So whether scale 2 can pass depends on the machine's disk,
and writing over old blocks does not help. The whole workload's stall is about 24 GB, and its recovery writes at a like rate.

## What can be saved

A compressed job's record is about 2.7 KB, so three copies are 8.1 of the 9.7 KB that a stalled job cost.

| Option | KB a job | |
|---|---|---|
| Reserve the ballast with `fallocate`, where it was written as noise | 0.58, by arithmetic | Yes, on ext4 and XFS. ZFS accepts the call and reserves nothing. `scripts/full-disk` with another program gave no wrong answer on ext4, and XFS was not run |
| Let the third copy fall behind while the disk is slow | 2.7, owed later | No. A backlog would have two copies, and it helps only nodes that share a disk. The second was wrong, as each node is some shard's spare, and it was [built later](owed-payloads.md) |

That leaves about 1.13 times the floor.

## Every byte of a stall

Scale 1.5 writes 600 MB/s in a stall, and collapses on hosts that sustain 400 to 450. We looked for a large avoidable part, and **there is none: three copies of the compressed payloads alone are 526 MB/s.**

The writers' bytes are from one stall of 20 s at scale 0.6, at 606db0c1a, by the probe of `scripts/disk-calls`. Payloads and records were counted in ten kept segments of another run.

| For three copies | Bytes a job | Could it go? |
|---|---|---|
| Payloads, after LZ4 | 7,790 | No. What is left of them is random |
| The rest of a record: checksum, number, seal, ID, names and times | 282 | In part, with a new format |
| Padding to 4 KiB, taken as half a block for each of 1,776 syncs a second | 135 | Only by writing over a block that was confirmed. It shrinks as the rate rises |
| Entries' headers and changes, as the remainder of the log's 8,324 | 117 | |
| Spill files, probably of the sparse stretch of log in which the stall began | 194 | Perhaps, at the cost of room |
| The index: ID tables, lanes' tables and RocksDB's log | 133 | |
| Clearing and filling out segments | 10 | |
| RocksDB's flushes and compactions | 0, and 10 in the recovery | |
| **All** | **8,661, or 1.11 times the floor** | |

At 67,500 jobs/s that is 585 MB/s, so little is unexplained. A disk of 450 MB/s under three nodes bears a long stall at scale 1.15, and would at 1.28 with no overhead at all. Scale 2 needs 780 MB/s, or 260 on each node's own disk.

**A wrong guess.** The kernel charged the log's writer with 10,806 bytes a job where it wrote 8,324, so we suspected that large pages of the cache were written whole.
A trace of block requests in a smaller run cleared that: over its stall the writer was charged 9,418 and wrote 8,396, and in the 8 s traced it sent the device 8,481.
That ext4 has no journal, and added 1.4 blocks of metadata to a sync, nearly always the same few.

## A smaller ring

Such a host seems to cache about 8 GB of distinct blocks, and three calm nodes go round 6 GB of log. With [a log of 640 MiB](stall-bytes-small-ring.patch) we expected a stall to begin with that cache nearly empty.
Two pairs of runs at scale 1.5, with a stall of 30 s, on a 32-core machine whose host was disturbed:

| Log | Result | Maintenance, µs a job |
|---|---|---|
| 2 GB | Held both times. The slowest enqueues took 86 and 190 ms | 9 |
| 640 MiB | One run was void, as the machine froze. The other collapsed 24 s into the stall | 15 |

Both wrote 410 MB/s when calm and 600 in the stall. One valid run settles little, but it shows no gain, and a shorter log reaches less far back for a follower that returns. Not kept.

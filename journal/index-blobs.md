# Slots and IDs in blobs

This follows [depth.md](depth.md), and made the index's format 3.

## The problem

At 50 million small jobs a repeated ID cost 7 to 10 times the CPU that it did at 50,000. It took three reads: the ID table's bucket, the job's slot, and its record, which alone had the ID.
And the tables, though written once, were rows of RocksDB, which copied them at each level. Its compactions took a fifth of a fill.

## The baseline came first

The shallow figures were of 300,000 jobs on new JVMs, so the compiler and page faults weighed as much as the work. That flattered depth: the drain seemed 17% cheaper at 50 million than at 50,000.
Commit 5216786 takes each shallow figure from up to 3 million jobs, after as many to warm up. With no change to the server, enqueue and drain then cost over twice as much at depth (below).
**The nearly flat figures of depth.md came from the measurement.** The new one leans the other way for the drain, which follows a restart: in one profile the compiler was 11% of it.

## Options

- **Keep rows, and add the ID to each entry.** A repeat is one read, but RocksDB would copy some 40 bytes a job at every level, not 8. Not built.
- **RocksDB's own blob files.** A value is read whole, so tables would still be many small rows. Not built.
- **Files of our own, each named by an empty row.** Built. The row keeps a checkpoint atomic: the file is synced before it, and a file without one is garbage.
  Blocks of 512 bytes have a checksum each, so a bucket is one short read. Blobs of up to 32 KB stay in their rows, as a file costs two syncs.

An entry now has the ID, if that has up to 48 bytes, and all else that a `duplicate` needs. The filter is stored with its table, because a new leader would otherwise read every ID to build it.
The price is 11 more bytes of disk a job a replica with the benchmark's IDs, and files that the scrub must visit.

`bench depth --jobs 20000000`, with three nodes and the generator on one 8-core machine, alternately. "After" also has the smaller changes below, and others' work on the log.

| Two runs each | Before (5216786) | After (9e5567b) |
|---|---|---|
| Enqueue, µs of server CPU: shallow | 9.2, 7.1 | 8.6, 9.4 |
| deep | 19.2, 20.3 | 13.5, 14.1 |
| Repeat: shallow | 3.6, 5.0 | 6.7, 4.4 |
| deep | 34.1, 30.6 | 6.8, 7.8 |
| Drain: shallow | 8.8, 7.5 | 8.8, 9.9 |
| deep | 18.9, 18.5 | 17.5, 16.5 |
| Bytes written a payload byte a replica | 13.4, 13.2 | 9.1, 9.2 |
| Memory a job a replica, bytes | 5.5, 5.2 | 2.8, 2.2 |

## What is left

No one thing. A deep fill's profile has 39% in spills and merges of ID tables, which a shallow job never needs; 15 points of that were the kernel finding pages for its cache on this virtual machine.
Filters take 5%. In a drain, reads take 14%, trims and sweeps 12%, and finding each finished job's bit 7%. A job that is written twice on three replicas will not come within 20% of one that is written once.

## Smaller changes

- **No read-ahead for spill files and blobs.** The kernel's was 8 MB, and what lies past a type's run is wanted much later. With 5 KB jobs and 6 GB for everything, the disk read 720 to 1,150 MB/s in a drain
  before and 590 to 890 after, in one run each. The drain was no faster (60,400 and 59,000 jobs/s), as the 8 cores were full. Java cannot give that advice, so `ScatteredFile` calls libc.
- **A first spill of random size.** Nine replicas filled at one rate, and spilled together. Enqueue p99 in `deep-backlog.json` was 86 and 85 ms before, and 32 and 37 with this and the previous change.
  Later runs gave 40 to 183, on machines that had slowed. Two pairs of this build and one with later work on spills (137 and 121, 58 and 183) do not settle whether that work cost any of it.
- **Tried: touching 1 GB of a G1 heap at the start,** as most long pauses in `tails.json` are page faults in a heap that has just grown. In three pairs of runs enqueue p99.9 while spilling went from 37, 39 and 48 ms
  to 14, 21 and 20. But the longest safepoint of a run went from 120, 87 and 225 ms to 542, 659 and 1,034. It was dropped. The flags were `-Xms1g -XX:+AlwaysPreTouch`.

## The conversion

A node converts one file's slots at a time, and deletes the old rows in the write that adds the new ones. It does not read the jobs, so converted tables have no IDs, and a repeat of a job from before still takes three reads.

One node with the only copy of 15 million jobs, written by c0f6605, was stopped eight times as it started: six by `kill -9`, and two by a power cut. At least four fell within the conversion.
Then 1.5 million repeats were all duplicates, and every job came out once. Undisturbed, the conversion took 5.4 s.

Two early tries at counting abridged entries in a rolling upgrade used JFR's method timing on `Changes`. The node died of a `NoSuchFieldError` as the recording began, and in a third try it stopped as the recording ended.
That did not happen without JFR. A counter in a throwaway build did the job.

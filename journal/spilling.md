# Spilling: copy the survivors, or keep the segment

Dense segments are now kept after all: see [write-once.md](write-once.md). Sparse ones are still copied as described here.

## The problem

When everything is slow, nearly every job outlives its log segment. Copying it to a spill file then doubles the writes just when
the disk is busiest. Keeping the segment avoids that, but leaves jobs in order of arrival, and a backlog is drained type by type.

## The options

- **Copy** the survivors to a file of the shard, grouped by type.
- **Keep dense segments:** [spilling-dense-segments.patch](spilling-dense-segments.patch), on commit c757fbf. If over half of a
  shard's jobs in a stretch survive, the spill makes hard links to their segments and indexes the jobs where they lie. The ring
  replaces a linked file instead of reusing it, and the file system frees it with its last link. Sparse stretches are still copied.
  It survives a restart. Not built: charging a kept segment's garbage to the quota, a full disk, and links in the simulator.

## Measurements

`./tidewater bench depth --jobs 700000 --payload 5KB --disk-quota 8GB`: 4,000 types, incompressible payloads, three nodes on one
otherwise idle 32-core virtual machine with one disk. The sides took turns, three runs each, and all six passed. From the restart
on, a script dropped every file under `spill/` from the page cache once a second (`POSIX_FADV_DONTNEED`), as a backlog far larger
than memory would. The ring's own cache was left alone, and the host may have cached the virtual disk.

| | Copy | Keep dense segments |
|---|---|---|
| Fill, jobs/s | 38,000, 68,100, 60,600 | 105,000, 102,500, 89,000 |
| Fill, CPU µs a job | 149, 105, 106 | 93, 93, 95 |
| Written before the restart, warm-up included, GB | 30.9, 30.6, 30.7 | 21.0, 21.1, 21.1 |
| Cold drain, jobs/s | 97,500, 103,200, 74,200 | 41,900, 37,200, 38,000 |
| Cold drain, CPU µs a job | 134, 139, 155 | 195, 204, 203 |
| Disk reads in restart and drain | 117,000, 121,000, 116,000 | 587,000, 588,000, 586,000 |
| Read in restart and drain, GB | 5.9, 5.9, 5.8 | 8.4, 8.6, 8.4 |

Not measured: a drain from a warm cache, a drain with arrivals, and the brownout workload, where only some types survive.

## The choice

Copy. This one is a real trade: by the medians, keeping segments fills 1.7 times as fast and drains 2.6 times as slowly, with five
times the reads, which is nearly one a job. The drain decides it. A backlog only shrinks if jobs leave faster than they arrive, and
38,000 a second is below the 45,000 that we must carry. A disk that is limited in operations a second would widen the gap.

The price is plain too: with three nodes on one disk, the worst fill by copying was also below 45,000 a second. If filling becomes
the limit, the next thing to try is to keep segments while the disk is busy and group them by type once it is not.

## Giving disk back

Files were at first rewritten once they had been quiet for 10 s, so late in a drain they held 2 to 3 times their jobs. Rewriting sooner copies jobs that are about to finish, just when the disk is busiest.
So the types that should finish first went to a file's end, to be cut off. That is free, but one dead or retried job near the end stops it, and a file of 13,000 jobs nearly always has one.

Stretches of 256 KB or more are now punched out wherever they lie. The order by type still matters, as it is what makes stretches long.

| Spill files and index over live bytes, the worst above 500 MB | Cutting ends | And holes |
|---|---|---|
| 14,000 jobs/s of 12 KB, a drain of 20 s; two machines | 1.66, 1.61 | 1.15, 1.06 |
| `slow-drain.json` | 1.8 | 1.47 |

A drain of 5 GB in 13 s still outruns it. A trace showed 100 to 180 ms to free 10 MB of a file, with 35 files waiting. Taking the files with the most garbage first did not help:
the excess over 1.5 times was 2.0, 2.4 and 2.4 GB, against 1.6, 1.8, 1.8 and (with the trace) 2.6. It was dropped. Larger or parallel steps might, but [the log would wait for them](spill-latency.md); we did not try.

Wrong for a while: `bench` reported from 1.8 to 6.1 bytes written a payload byte, in runs in which the device wrote 43 to 47 GB each time. The process's counter cannot be trusted on that kernel.

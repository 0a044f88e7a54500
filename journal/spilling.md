# Spilling: copy the survivors, or keep the segment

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

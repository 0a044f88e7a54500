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
| Let the third copy fall behind while the disk is slow | 2.7, owed later | No. A backlog would have two copies, and it helps only nodes that share a disk |

That leaves about 1.13 times the floor.

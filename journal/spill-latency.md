# Spilling without holding up the log

## The problem

`brownout.json` failed above scale 1 on enqueue p99, and the disk's writes were slow just then. We took the disk for the cause.

## What the disk does

A script ran three writers, each overwriting and syncing at 75 MB/s, beside one kind of other work at 300 MB/s. One 8-core virtual machine, ext4 with `discard`, 6 s each:

| Beside the logs | Their slowest sync, ms |
|---|---|
| Nothing | 0.8, 2.3 |
| New files, synced each megabyte | 3.3 to 3.8 |
| Truncating, or punching holes, 2 MB at a time | 3.4, 3.5 |
| Deleting 64 MB at once | 26 |
| Cold reads, with the kernel's read-ahead of 8 MB | 39 |
| New files of 64 MB, synced once | 74 |

The disk serves requests in order, so their size matters and their kind hardly does. Two paths still made large ones: a spill once two thirds of the ring was pinned,
and the scrub, which read a whole file and then rested. They now go 4 MB and 1 MB at a time.

## What it was not

On nodes, enqueues stood still for up to 1.4 s as a backlog spilled, while a probe's slowest sync took 37 to 66 ms. Writing followers' files past the page cache did not change that: p99.9 was 901 and 1,189 ms.
In one logged run the stall was a young collection of 749 ms, with the heap at the end of its touched part. Each spill allocated an array of 64 MB, and all shards spill at once.

| Way to put a file together | Against it |
|---|---|
| In passes over a small buffer | Each pass reads scattered records, which is slow once the log has left the cache |
| In native memory for each spill | It lies outside the node's memory plan, and is fresh pages each time |
| In small chunks | G1 would copy them |
| **In two arrays that are kept** | 128 MB of heap, also while idle. They must be cleared, or an old record could stand in for a damaged one |

## Result

3,500 jobs/s of 48 KB, which is the bytes of `brownout.json` at scale 1.25 with little of its CPU; a 22 s incident; ZGC. Three nodes and the generator shared an 8-core machine. Two such machines took turns with the sides.
The later side also has [holes](spilling.md#giving-disk-back).

| Enqueue, ms | Before | After |
|---|---|---|
| p99 while the backlog builds | 44, 30, 43, 436 | 23, 25, 16, 27 |
| p99 while it drains | 565, 388, 930, 179 | 38, 24, 36, 52 |
| p99.9 over both | 869, 799, 1,133, 753 | 64, 36, 49, 72 |

The third run before was void. Most runs after still miss 25 ms. In a like run on these machines the nodes' threads waited for a core about as long as they ran, so we did not pursue that.

Followers' files had gone past the cache once before, and [made things worse](log-writes.md). Each slice was then also synced; now only the file is. Files of small jobs stay cached,
as a new leader would read those nearly one job at a time. We did not measure that exception.

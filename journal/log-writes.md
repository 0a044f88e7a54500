# Log writes: buffered or O_DIRECT

## The problem

Most jobs are written once and never read, so copying them into the page cache looks like waste. With the log alone, O_DIRECT had
saved 4 to 9 µs a job on the ring's first lap and under 1 µs afterwards ([write-ahead-log.md](write-ahead-log.md)). That test never
read anything back. A brownout does: the relay pulls held jobs from the log, and every replica spills from it.

## The options

- **Buffered:** write, then `fdatasync`. Pulls and spills read from the page cache.
- **O_DIRECT:** [log-writes-direct.patch](log-writes-direct.patch), on commit 3f843b5. Log writes pass the cache by. Reads still use
  it, so the shards that spill one segment share one read of it. Not built: a tail cache of our own, direct spill files, and support
  for file systems without O_DIRECT.

## Measurements

`./tidewater bench workloads/brownout-short.json --scale 2`, which peaks at 90,000 jobs/s. Three nodes and the generators shared one
otherwise idle 32-core virtual machine and its one disk. The sides took turns, each run with a new seed.

| Writes | Seed | CPU µs a job | Written a payload byte | Disk read, GB | Disk written, GB | Enqueue p99, s | Backlog at 66-70 s | Verdict |
|---|---|---|---|---|---|---|---|---|
| Buffered | 19913 | 188 | 1.00 | 0.03 | 72 | 22.6 | 2.46 M | void |
| Buffered | 29972 | 154 | 0.89 | 0.00 | 64 | 20.9 | 1.20 M | failed |
| Buffered | 26069 | 152 | 0.84 | 0.00 | 63 | 22.2 | 1.13 M | void |
| O_DIRECT | 16708 | 146 | 0.65 | 30 | 60 | 14.2 | 0.89 M | failed |
| O_DIRECT | 26613 | 171 | 0.83 | 39 | 77 | 21.1 | 2.31 M | failed |
| O_DIRECT | | | | | | | | stopped at our limit of 140 s, with no output |

No run that ended lost a job. Three of them (19913, 26069, 26613) broke the rule that every job finishes in time and intact. We did
not keep the detail; with such backlogs, lateness is the likely cause.

## What failed

We chose scale 2 to make the disk matter, and it overloaded both sides within 8 s, before any brownout. So these runs compare two
overloaded systems, and say nothing of latency at a rate that passes. The host also held up the machine's cores in four runs, for
22 to 60 core-seconds: all three buffered runs, and the one that was stopped.

## The choice

Buffered. O_DIRECT had the best single run, but its other two were no better than buffered, and its CPU lies in the same range. The
one difference beyond the noise is against it: 30 to 39 GB of reads, half as much again as the disk had to write. A tail cache
could remove them, but jobs spill when half of the ring is in use, so it would have to hold up to a gigabyte a node. The page cache
does that already, with no code, and gives the memory back when something else needs it.

## Later: both, by turns

Flat out with nothing to read back, the log wrote 2.2 GB/s to a disk on which bare replication had done 3.6. A C program with three
writers, each syncing 4 MB at a time, showed what the disk gives:

| Writes | GB/s in all | CPU of each writer |
|---|---|---|
| Buffered, on the first pass over the files | 0.9 | 74% |
| Buffered | 2.9 | 31% |
| O_DIRECT | 3.1 | 6% |
| O_DIRECT from huge pages | 4.3 | 2% |

So the log now passes the cache by while it writes over 400 MB/s and reads back less than an eighth of that, and a backlog switches
it back.

That alone changed nothing: 144,000 jobs/s against 143,000. Timing the writer showed why. For about 1 ms of every 3 to 5 it had no batch,
because word of the last write had to come round through the node's thread first. Batches of 15 MB gave 167,000 in one run, at the price
of longer waits. Instead the next batch is now laid out while one is being written, once a megabyte is waiting. It is still written
only after the first is synced, so recovery is unchanged. The tests at the time did not notice a mutant that counted both as durable
when the first was, and one was added that does.

On an otherwise idle machine, alternately, with this, [two threads](two-threads.md) and large frames read straight into place:

| | Flat out, jobs/s | CPU µs a job |
|---|---|---|
| 0.1.0 | 105,000, 113,500, 100,700 | 89, 72, 80 |
| Now | 158,000, 130,000, 122,600 | 56, 59, 62 |
| Now, with huge pages for native buffers | 149,700, 131,900, 123,100 | 58, 59, 58 |

Huge pages were worth 40% to the C program and nothing here, so they were left out for a time.

**A mistake: followers' spill files past the cache.** Only a leader reads them, so it looked free, and it went in unmeasured. It made the JDK
leak its temporary buffers ([depth.md](depth.md)). From that commit on, `deep-backlog.json` had an enqueue p99 of 137 to 298 ms on machines
that had given 28 to 36. And in two of four runs of `brownout.json` at scale 1.25 and 1.5, enqueues fell 15 s behind, beginning while the
backlog still grew. Our reading, not confirmed by a trace, is that spilling fell behind: a megabyte and a sync at a time goes at the
pace of the disk's latency, and direct writes added two more waits to each. Spill files are buffered again, and once two thirds of the
ring is pinned a file is written in one go.

## Huge pages after all

On a slower machine the log's writer was busy all the time at about 100,000 jobs/s. The C program showed why: one writer with O_DIRECT managed 510 MB/s from
small pages and 790 to 850 from huge ones. The log's buffer now asks for huge pages with `madvise`. The arena has already filled it with zeros, and so with small pages, which must be
given back first. [trailing-follower.md](trailing-follower.md) has the rates.

## Fresh memory is slow

`steady.json` sometimes collapsed just as its load tripled, with 100,000 jobs waiting for up to 7 s. These virtual machines hand freed memory back
to their host after 2 s, and touching it again cost about 3.5 s a gigabyte. The heap was growing, and so was the page cache on the log's first lap. With the heap touched at the start, the backlog
at that moment was about 20,000. So a node with ZGC now touches two thirds of its heap first, which took 0.7 s for 1 GB and 1.8 s for 2 GB there. Touching memory from another process beforehand did not last.

The page cache had the same cost. On the ring's first lap, buffered writes ran at 170 MB/s, and `brownout-short.json` at scale 2 was 4 s behind when that lap ended. We weighed writing
whole segments of zeros ahead of need, but those would have to be accounted for on a nearly full disk. Instead a large write to a growing file, which shows that the writer is behind, passes the
cache by. At scale 1.5 a third to four fifths of the first lap's writes then did, and the writer spent a quarter of its time in them, where it had spent nearly all at scale 2.

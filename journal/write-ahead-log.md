# One write-ahead log for all groups

## The problem

Up to 750 MB/s passes through a node's log, from several groups, under a hard bound as small as 32 MB. Most jobs finish within
milliseconds and should be written once. The log has to tell a torn tail from damage, and keep working on a full disk.
[docs/formats-wal.md](../docs/internals/formats-wal.md) has the bytes.

## Choices

- **The log pulls from the groups.** When the disk is free, the next batch takes whatever each group has not written. A queue of
  records would have been simpler, but a vote could not pass bulk entries in it, and a failed write could not be laid out again
  in another segment.
- **One write at a time.** Only the last batch can then be torn, so a bad batch with a good one after it is damage, with no guessing.
- **Every segment opens with every group's state,** including where its log ends. Nothing else need be copied forward for Raft's
  sake, and a group whose last entries were in a lost segment can tell.
- **Each entry names the term before it.** Damage may hide a truncation, and entries on either side of it then have consecutive
  indexes but belong to different leaders. The terms show that.
- **Files grow by appending, and are not filled with zeros first.** Filling would write the whole ring twice, which is 30% more in
  a 30-second run at 45,000 jobs/s. Only four spares are filled, and they are used last, for the day when the disk is full.
- **Segments are at most 16 MiB,** not the 64 first planned, so that those spares cost a first start little.
- **A reused file's first block is cleared and synced before its first batch.** A torn first batch could otherwise leave the old
  header above a hole. That looks like damage, and a power cut could cause it on all replicas at once.

## A wrong guess: a reserve alone keeps the ring live

The first version held back the last free segment for votes, markers and copies of uncommitted entries. In 10 of 20,000 seeded runs
the cluster then never recovered. In the three that we read, one node's ring was full, and it had an uncommitted tail. Votes
or half-finished copies had used up the reserve, so the tail could not be copied, and the node could not write the term or the
entry that would have let it commit.

A larger reserve would only have made that rarer. The fix is an invariant: the last free segment first takes all that is uncommitted
in the oldest pinned one. A full ring then waits for checkpoints alone, and those need no room in it.

One later seed broke that invariant from outside: damage destroyed the copies, and recovery fell back on the originals in a segment
that had been given up. A damaged node in that state now drops the tail, as if the damage had reached it. The same seed showed
large entries that packed badly being copied round an idle ring without a pause, so copying now waits for new entries, or 250 ms.

## Measurements

One node, six single-voter groups, 50 KB entries, a 2 GiB ring, machines that store nothing. The machine was running other
work at a load average of 35 to 90 on 32 cores, so these are floors, and latencies meant nothing. CPU is the whole process's,
flat out, for each 5 KB.

| Writes | First lap, MB/s | CPU µs | Reused files, MB/s | CPU µs |
|---|---|---|---|---|
| Buffered | 314, 493, 271, 395 | 14.0, 8.1, 14.3, 8.8 | 949, 752 | 3.9, 4.1 |
| O_DIRECT | 553, 463 | 4.8, 5.2 | 764 | 3.2 |

The state-machine thread took 0.4 µs of that with reused files. The first lap is the slow one, buffered above all, since it needs
fresh pages and each sync also commits the file's size. Batches and their buffers are aligned to 4 KiB, so O_DIRECT needed
only another `DiskFile`; it saves under 1 µs a job once files are reused, and every spill would then read from the disk.

Recovering the full ring took 1.0 s from the page cache and 5.5 s from the disk, under the same load.

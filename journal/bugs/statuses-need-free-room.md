# On a disk that another program had filled, many failures stopped all calls

**Found by** `scripts/full-disk DIR PORT program failing`. Calls stopped after 142,000 failures, until space came back.
One real node with a quota of 300 MB and 400,000 jobs stopped after 316,580 snoozes.

**Cause.** Each failure adds a status to the index. The room that was kept for those lay free, so another program could take it.

**Fix.** The ballast holds that room, 192 bytes for each job without a status, and hands it over as statuses are written. It keeps 64 bytes a job, as deleting them takes room too. The same node then stored a status for every job, and drained.
That also took [a fix to the index](index-works-in-borrowed-room.md).

**Cost.** A backlog of over 43,000 jobs, or fewer under a small quota, writes 192 more bytes a job, and its directory is that much larger. The quota had counted them already.
On a file system that the jobs fill, RocksDB has that much less free room in which to compact.

**What it leaves.** [A program that keeps taking room](index-room-is-taken.md). [Jobs that fail again and again](full-index-keeps-old-rows.md) were seen to later.

**Test.** `DiskSpaceTest.everyJobCanFailThoughAnotherProgramHasTakenTheLastByte`.

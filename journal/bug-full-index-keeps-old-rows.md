# On a disk that another program has filled, jobs that fail again and again stop all calls

**Open. Found by** a run of one real node on a full ext4, with a quota of 300 MB. Each of its 400,000 jobs could be snoozed once. Calls stopped partway through the second round.

**Cause.** With no free room RocksDB does not compact, so each change of a status adds rows, and the ballast runs out.
It runs out sooner if the other program keeps trying: the room for a write of the index lies free while that lasts. One that tried each second had it all after 255,892 snoozes.

**Tried.** Lending the ballast's room for statuses to a compaction within a write. It was not kept, for three reasons:

- The tables' counts of deletions stayed near zero, so they do not tell when it is due.
- Checkpoints grew to 18 MB each on the full disk, and their logs and flushes took the room that it needed. Outcomes would have to wait for them.
- The room lies free for as long as a compaction takes, so the other program can have it.

**Test.** `RocksIndexTest.rowsThatChangeAgainAndAgainOnAFullDiskTakeBoundedRoom`, expected to fail.

# On a disk that another program had filled, jobs that failed again and again stopped all calls

**Found by** a run of one real node on a full ext4, with a quota of 300 MB. Each of its 400,000 jobs could be snoozed once. Calls stopped partway through the second round.

**Cause.** With no free room RocksDB did not compact, so each change of a status added rows, and the ballast ran out.

**Fix.** Before a write, the ballast lends the index the room in which to *shed* them. That is due when the fresh tables come to a 32nd of all, or to one write buffer.
RocksDB's usual compaction merges fresh tables with a whole level. Here they go to an empty level first, are cut to fit the tables below, and are merged a few tables at a time. An index of 22 MB whose rows changed all over needed 2.3 MB for that.
A loan that proves too small is doubled. After one that another program has taken, there is none until that room is back, or [some time has passed](one-fill-stops-shedding.md).
Real nodes on a full ext4 then drained 400,000 jobs under a quota of 300 MB, and 238,000 under 128 MB, after three failures each. The second was down to 8 MB of ballast.

**Tried before.** Lending room to the usual compaction. The tables' counts of deletions did not tell when it was due, and [large checkpoints](retries-fill-small-file-system.md) took the room that it needed.

**Cost.** On a full disk, checkpoints wait while the index sheds, which at worst rewrites all of it.

**What it leaves.** [A program that keeps taking room](index-room-is-taken.md).

**Tests.** `RocksIndexTest.rowsThatChangeAgainAndAgainOnAFullDiskTakeBoundedRoom` and `aLargeIndexWhoseRowsChangeAllOverShedsInLittleRoom`; `BallastTest.aProgramThatTakesWhatTheIndexIsLentGetsOnlyOneLoan`.

# A replica on a full disk applied its log without any bound on memory

**Found by** reading, as a gap that [the wait for memory](restart-replays-errors.md) left on purpose. It was then shown in simulated nodes, and not on real ones.

**How it showed.** A follower's disk took no new byte, but its log still had room in its own files. After 1,500 failures with long errors it held 3.5 MB, of a budget of 200 KB. A restart with less quota and less memory also passed twice its budget.

**Cause.** A replica waited only for memory that a checkpoint could free, since later entries may bring the completions that make room. A leader never waited. And the walk by which a full follower learns what has finished also took every changed status, however short of memory it was.

**Fix.** At twice the budget every replica that holds a real share of it stops applying. Its spills then rank with those that free the log, so they get any room that there is. With none, its trouble says so. A follower still learns of finished jobs by the walk, which now takes no statuses.

Three smaller gaps are closed with it. A split's new leader waits as a follower does, since a majority with room let it import without any. A catch-up waits while errors wait for the index, as a replay does. A status counts the characters of its queue and type.

**Wrong guess.** A disk on which another program takes every freed byte did not show it, because the ballast paid for the checkpoints.

**Cost.** A leader that is overrun, on a disk with no room at all, stops until there is some. Before, it went on until its heap ran out, and might have drained first.

**Test.** `FullDiskMemoryTest`, `QuotaTest.aNodeOverItsQuotaSpillsOnceItsMemoryIsOverrun` and `LongErrorsTest.aCatchUpFetchesThemNoFasterThanTheIndexTakesThem`, whose largest write was 3.5 MB. The split's wait and the count of names have no test of their own.

**That cost is still open (K48).** A lone simulated leader on a disk that takes no new byte, not even the ballast's, answered no cancel after 500 failures with long errors. Entries apply in order, so a cancel waits behind the failures.
Holding back only what takes memory was tried by sending no failure after the 400th. Then 345 of 3,000 cancels were answered, so it was not built. It helps only until the log is full, as that too [needs a write of the index](reserved-blocks-stop-draining.md). `OutOfRoomTest.aLeaderWhoseMemoryFailuresHaveFilledStillTakesCancels` is expected to fail.

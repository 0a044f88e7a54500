# A forced promotion lost messages that had moved to their dead-letter queue

**Found by** the standby's author from reading, and shown by an independent, model-run test.

**How it showed.** 300 jobs were moved while the standby was cut off, and the primary's shards then split. One half of a shard caught up, and the region was lost. 17 jobs that were saved before the lag were in neither queue, and others were in both.
The manual gave the window as the second before the split. It was the whole outage.

**Cause.** A copy had a random hash within its shard, so a split could part it from the original. The standby's two halves then stood at moments on either side of the move.

**Fix.** The copy's ID shares the top bits of the original's hash, as a follow-up's does (`MadeId.ofCopy`). One with an order key already shared its hash. In a standard queue the copy thus no longer shows a generated `MessageDeduplicationId`.

**Test.** `StandbyTest.aMovedJobIsInOneQueueThoughHalfOfItsShardFellBehind`.

# Old counts by type passed for fresh ones

Fixed (K20). **Found by** reading, after the fixes of [old counts](counts-over-a-second-old.md) and of [strays](stats-count-strays.md).

**How it showed.** In the simulator, checkpoints were held up and a spilled job was cancelled. Its type still counted it, and nothing said so.

**Cause.** Statistics wait a second for a checkpoint, and then answer with what they have. Nor do they wait for a new leader to count a split's strays.

**Fix.** In both cases the answer has `counts_lag`, `status` says so, and the dashboard calls no type "Keeping up". Calling the shard missing would have made statistics fail on a full disk, when they are most needed.

**The totals** follow checkpoints too while a shard has strays, and at first had no such mark in statistics without types. Now they have.

**Test.** `StaleCountsTest.countsThatAHungDiskKeepsOldSaySo`. For the totals, `SplitCountsTest.totalsThatThenWaitForAHungDiskSaySo`.

# With `remember_ms`, an empty queue stays at its quota

**Open. Found by** an independent, model-run test. With no job left, every enqueue was refused until the remembered IDs expired.

**Cause.** A queue's quota sums `Tally.bytes`, which includes the stand-ins of remembered IDs.

**What a fix needs.** The index stores that sum for each type, and the stand-ins' share cannot be worked out from it, as IDs differ in length. It needs a stored sum of its own, and a recount of old data. Leaving out types with no jobs was considered, but one delayed job would undo that.

**Test.** `OutOfRoomTest.rememberedIdsDoNotFillAQueuesQuota`, expected to fail.

# After a loss in a split's child, its old disk brings back finished jobs

**Open.** **Found by** reading the salvage code, and shown on simulated nodes at four of a split's six phases.

**Cause.** A `Survival` names the shard and epoch whose numbers it covers. A child that lost its majority before it opened, or forgot that it had, records none for itself. So the copies on its old disks pass for jobs of its own.

**Tried.** A salvage says which of its jobs are a split's copies, and of which history, and the owner checks them against what it took from that parent. A draft passed at every phase. It adds to a message, and is not yet merged.

**Test.** `SplitAndLossTest.theLostDiskOfAChildBringsBackNoFinishedJob`, which is expected to fail.

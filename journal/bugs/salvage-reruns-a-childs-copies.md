# After a loss in a split's child, its old disk brought back finished jobs

**Found by** reading the salvage code, and shown on simulated nodes at four of a split's six phases.

**Cause.** A `Survival` names the shard and epoch whose numbers it covers. A child that lost its majority before it opened, or forgot that it had, recorded none for itself. So the copies on its old disks passed for jobs of its own.

**Fix.** A salvage says which of its jobs are a split's copies, and of which history if it knows. The owner checks those against what it took from that parent, or against what the child had copied when it opened.
A parent that is still splitting leaves out all that come from a replica that never opened.

A child that opens with what is left of its copies also no longer claims that all its records have its own seal.

**Cost.** One more `Survival` for each split. Like the others it needs cluster format 4.

**Test.** `SplitAndLossTest.childrenThatGoOnFromAnEarlierStateRunEachJobOnce`.

**Since then** the record of what survived has given way to [salvaged dead letters](../salvaged-dead-letters.md).

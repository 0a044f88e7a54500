# After `accept-risk` and a split, a node that returned brought back finished jobs

**Found by** an independent, model-run attempt to break the recovery fixes. 370 of 600 completed jobs ran again, with no disk lost.

**Cause.** The salvaging node left out what [had survived](salvage-reruns-completed-jobs.md), but only for the hashes that the shard still owned. It could not tell whether the others had left before the loss or after.

**Fix.** The job's present owner decides. A salvage sends every job, with the shard and term that its number belongs to. Each `Survival` names a shard, and a child inherits its parent's and adds one for what it took over. That also covers a split before the loss.
The owner sees whether its own record is damaged, so a damaged job no longer brings back the finished jobs after it.

The same mistake could lose jobs. Records in a damaged batch name no shard, and were picked by today's range. The replica's own range now counts too.

**Cost.** A node that was merely behind sends its whole old backlog, and `status` counts those jobs. They need no room. A damaged job that an operator has removed stays removed.

**Test.** `LostDisksTest.jobsThatASplitHasMovedStayFinished`.

**Since then** the record of what survived has given way to [salvaged dead letters](../salvaged-dead-letters.md).

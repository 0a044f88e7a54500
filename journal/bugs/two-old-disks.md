# Two old disks, or one old and one lost, go unnoticed

**A limit**, and [checked as one](../what-cannot-be-fixed.md). It lies outside the assumption that a majority of a shard's disks is intact.

Copy the directories of A and B while C is down. Save more jobs, stop both, put the copies back and start all three. Each disk is now just what it would be after a power cut at the moment of the copy, and no memory has survived. The cluster must return from that power cut unaided, so it returns here too, without the later jobs.
With one old disk and one empty, the twin is a power cut and one replaced disk. For a machine restored with its memory, it is a long pause. [No mark on the node's own machine](../farewell.md) tells them apart.

**What an operator should do.** Never put back more than one old directory of a shard at a time, and wait for `/readyz` in between. To go back to an earlier state, restore a backup.

**Test.** `ReturningReplicaTest.twoOldDisksDoNotServe`, which is expected to fail.

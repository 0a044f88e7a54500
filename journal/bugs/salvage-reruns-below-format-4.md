# Below cluster format 4, a disk that turns up brings back finished jobs

**Found by** reading. After one accepted loss, the jobs that have finished since run again when a lost disk is salvaged.

**Cause.** What a shard [kept through a loss](salvage-reruns-completed-jobs.md) is stored only from format 4, since 5226a23d stops at a field that it does not know.

**Weighed.** Memory alone forgets it at a restart, and the replicas that were refilled never learn it. Leaving the disk's jobs out, as 5226a23d did, loses saved jobs.

**Fixed** by bringing salvaged jobs back as [dead letters](../salvaged-dead-letters.md), which needs no record.

**Test.** `SalvageTest.norDoesADiskThatTurnsUpWithJobsThatTheSurvivorLacks`.

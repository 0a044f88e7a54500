# Below cluster format 4, a disk that turns up brings back finished jobs

**Open. Found by** reading. After one accepted loss, the jobs that have finished since run again when a lost disk is salvaged.

**Cause.** What a shard [kept through a loss](bug-salvage-reruns-completed-jobs.md) is stored only from format 4, since 5226a23d stops at a field that it does not know.

**Weighed.** Memory alone forgets it at a restart, and the replicas that were refilled never learn it. Leaving the disk's jobs out, as 5226a23d did, loses saved jobs.

**What an operator can do.** Run `node raise-format` as soon as an upgrade is done.

**Test.** `SalvageTest.norDoesADiskThatTurnsUpBelowClusterFormatFour` is expected to fail.

# A removed replica's log was reused under its last checkpoint

**Found by** simulator seed 74103000: a checkpoint could not link `wal/47`.

**Cause.** Removing a replica freed its segments at once, while its checkpoint was still linking or copying them. No job was at risk, as the replica was being erased. But a real node took the failed link for a file system
without links, and kept no segment until its restart. Once a failed read stops a node, it would have been a crash.

**Fix.** `Consensus.retire` closes the group at once, and keeps its entries until the replica has stopped. The index is erased only after the removal is in the log, since a log without its index now [counts as damage](damaged-index-deletes-backlog.md).

**Test.** `KeptSegmentsTest.theLogOfARemovedReplicaStaysUntilItsLastCheckpointHasEnded`, which fails with the seed's exception without the fix.

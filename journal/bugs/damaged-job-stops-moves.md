# One damaged job kept its node from being drained

**Found by** an independent, model-run test of storage, with one copy. A split stopped in the same way.

**Cause.** A walk over the shard waited at the record for a peer's copy.

**Fix.** Once a second read has shown that the record is lost for good, the only copy sends a placeholder, which has the job's queue, type, time and hash and never passes its checksum. The job is then as damaged on the new node as on the old.
This needs cluster format 4, as an older node would hand the placeholder to a worker.

Leaving the job out would have made it vanish in silence, and a dead letter could have been redriven with no payload.

**Test.** `DamagedJobTest.itsShardCanSplitAndLeaveTheNode`.

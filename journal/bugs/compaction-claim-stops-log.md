# Room that was kept for a compaction stopped the log for good

**Found by** simulator seed 74122644 on 5226a23d (`DRAINS_ON_A_FULL_DISK`).

**Cause.** A full node with garbage keeps a file's worth of room from spills, for compaction. This one had 34,799 bytes, which was less than that, and yet enough not to count as pinched. So it refused a spill of 59 bytes, which pinned all seven files of its log. Its shards needed it.

**Fix.** A spill that frees the log yields only if the room for a compaction is really there.

**Test.** `QuotaTest.aCompactionThatHasNoRoomDoesNotKeepTheLogFromBeingFreed`.

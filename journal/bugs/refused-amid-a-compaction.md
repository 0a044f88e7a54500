# Jobs were refused while a compaction was making room for them

**Found by** `RefusingTest` in a full run on 11f5689d. A job was refused, and then the node said for 30 seconds that it had room, though no job had finished.

**Cause.** Enqueues waited only for garbage of over 2% of the node's files. Kept segments are copied out a file at a time, so the last group fell below that halfway, and the node refused jobs while it went on to free the rest.
Jobs that have been copied also count twice until their segments go.

**Fix.** Enqueues also wait while the segments that are being copied out would end the shortage.

**Cost.** A job that is refused in the end may first wait for one more group to be copied.

**Wrong guess.** The changes to queue quotas just before. The test failed in its part on the disk quota.

**Test.** `KeptSegmentsTest.noJobIsRefusedWhileACompactionIsMakingRoomForIt`. Real nodes did not fail again in nine runs without the fix, but each came within one step of it: the last group held 2.1% garbage.

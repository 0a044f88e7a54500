# On a full disk, large writes to the index stalled a node that had ballast left

**Found by** a run of one real node on a full ext4, for [the room that statuses need](statuses-need-free-room.md). It stopped with 39 MB of ballast.

**Cause.** The room that the ballast made for a large write passed for a disk with room. RocksDB began to flush and compact in the background, the ballast took the room back, and that work failed.
To open again it had to flush a log of 18 MB. The ballast offered twice as much each time from 4 KB, and each try replayed the log twice, while no read could go on.

**Fix.** The index counts as short of room until it has had plenty for some seconds. It asks for the room for such a log before it tries.

**Cost.** Compaction resumes up to six seconds later.

**Tests.** `RocksIndexTest.roomThatWasMadeForOneLargeWriteStartsNoCompaction` and `itDoesNotTryToReplayALargeLogInLittleRoom`.

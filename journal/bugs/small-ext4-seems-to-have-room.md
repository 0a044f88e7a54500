# As root on a small, full ext4, a node that had lost its index did not start

**Found by** an independent, model-run attempt to break the fixes for full disks. On an ext4 of 500 MB with no free block, a node whose index was deleted stopped at every start with "no room to write", though its ballast was whole. No job was lost, and freeing 6 MB cured it. On 2 GB it started.

**Cause.** `FreeSpace` took ext4's own reserve to be 2% of the blocks that `statfs` reports, but it is 2% of all blocks, those for metadata too. That file system reports 115,704 of its 128,000, and keeps 2,560. So the node saw 246 free blocks where there were none, and `IndexRoom.use` freed nothing.
Writes to the index on such a disk also passed its check for room, failed, and made it open anew.

**Fix.** The node reads the reserve from `/sys/fs/ext4`, and guesses only where that is hidden. `IndexRoom.use` frees room until a write really succeeds.
The node then started, and stopped 30 s later: to read the missing index, RocksDB made a folder for it, which had no room. An index that is only read is no longer made.

**Considered.** A guess that is too high. The ballast could then not take back all that it frees, and another program would get the rest at each write.

**Tests.** `FreeSpaceTest.aSmallExtThatIsFullHasNoRoomForRoot`, `IndexRoomTest.soDoesOneThatReportsRoomWhichItWillNotGive` and `RocksIndexTest.norIsAFolderMadeForIt`.

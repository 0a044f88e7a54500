# As root on a small, full ext4, a node that has lost its index does not start

**Open. Found by** an independent, model-run attempt to break the fixes for full disks. On an ext4 of 500 MB with no free block, a node whose index was deleted stopped at every start with "no room to write", though its ballast was whole. No job is lost, and freeing 6 MB cures it. On 2 GB it starts.

**Cause.** `FreeSpace` takes ext4's own reserve to be 2% of the blocks that `statfs` reports, but it is 2% of all blocks, those for metadata too. That file system reports 115,704 of its 128,000, and keeps 2,560. So the node sees 246 free blocks where there are none, and `IndexRoom.use` frees nothing. By calculation this matters from about 250 to 900 MB.

**Not tried,** for lack of time: freeing more of the ballast after a write has really failed, which would not depend on the estimate.

**Test.** `FreeSpaceTest.aSmallExtThatIsFullHasNoRoomForRoot`, expected to fail.

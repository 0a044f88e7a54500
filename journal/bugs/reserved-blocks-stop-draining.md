# On an ext4 with blocks kept for root, a full disk stopped all completions

**Found by** an independent, model-run test of storage. A program of root's had filled the disk, reserve included. 2,200 of 20,000 jobs completed.

**Cause.** All that the ballast gave up went to the reserve, and room was judged by what other users may write.

**Fix, for a node that runs as root.** `FreeSpace` counts the reserve, less what ext4 keeps for itself. The log and the index both ask it. Root in a user namespace does not count.

**Cost.** Such a node may now fill the reserve itself, within its quota.

**Open, for any other user.** The kernel refuses that node every new block until the reserve is whole again. It would have to write spills and the index over blocks that it holds, which RocksDB cannot do.

**Tried (K43).** A journal of the index's changes inside the ballast would need no new blocks. To learn what it could gain at best, the simulated index was given its room for nothing. The test still stopped at the tenth cancel, as the jobs in the log must first be spilled.
Once they had been, all 1,500 drained. So a fix needs spills in place as well, and every reader of a node's files, salvage and 0.3.0 too, would have to know both. That was not built.

**Tests.** `FreeSpaceTest`; for what is open, `OutOfRoomTest.aBacklogDrainsThoughAllThatIsFreedGoesToRootsReserve`.

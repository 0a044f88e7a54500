# On an ext4 with no free block, a node with a damaged log did not start

**Found by** an independent, model-run attempt to break the fixes for full disks. An only copy stopped at every start, though its ballast was whole. A node with peers gave up its replicas and fetched them again. No job is lost, and freeing 6 MB cures it.

**Cause.** `SetAside.copyOfLog` ends with a move into the new folder `damaged`, which takes a block. The ballast does not back `BackedDisk.moveFolder`, and has just taken back every free block.

**Fix.** The ballast backs that move. In one rerun on a real ext4 the node started, and was still running after a minute.

**Test.** `BallastTest.itPaysForTheFolderThatADamagedLogIsMovedTo`.

# A file system with no inodes left stopped enqueues and completions

**Found by** an independent, model-run test of storage. Enqueues timed out, and none of 23,900 jobs could be completed.

**Cause.** Room was measured in bytes alone, so jobs were admitted that no spill could take. The ballast was one file, and so held one inode.

**Fix.** With fewer than 1,024 inodes free, each counts for at most 1 MiB of room, and the ballast grows in files of that size. All that handles a lack of bytes thus handles this too.

**Cost.** Up to 100 files of ballast, and a sync of the folder for each.

**What it leaves.** A ballast that an earlier release wrote stays one file until it has been spent.

**Small spills (K47)** could still use up the inodes. That was suspected from reading, and shown once the simulated disk could count its files. A full node spilled a segment at a time, which took a file for each shard however few jobs were left in it.
It now fills each file with later jobs, up to the 1 MiB that its inode was counted as, where there is room for those.

**Tests.** `FreeSpaceTest`, `BallastTest.itHoldsAFileForEachMebibyte`, `OutOfRoomTest.aBacklogOfSmallSpillsDrainsThoughTheInodesRunOut`.

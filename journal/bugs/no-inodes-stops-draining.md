# A file system with no inodes left stopped enqueues and completions

**Found by** an independent, model-run test of storage. Enqueues timed out, and none of 23,900 jobs could be completed.

**Cause.** Room was measured in bytes alone, so jobs were admitted that no spill could take. The ballast was one file, and so held one inode.

**Fix.** With fewer than 1,024 inodes free, each counts for at most 1 MiB of room, and the ballast grows in files of that size. All that handles a lack of bytes thus handles this too.

**Cost.** Up to 100 files of ballast, and a sync of the folder for each.

**What it leaves.** A ballast that an earlier release wrote stays one file until it has been spent. Many spills much smaller than 1 MiB can use up the inodes.

**Tests.** `FreeSpaceTest`, `BallastTest.itHoldsAFileForEachMebibyte`.

# On a file system smaller than the quota, jobs were refused before the log had shrunk

**Found by** simulator seed 9135089 on e0b95316, which was refused with live jobs at 24.96% of its file system.

**Cause.** Jobs are refused while a margin is still free, and the log gave up files only once that was gone too. So the log kept its full size, an eighth of the quota.

**Fix.** While jobs lack less than half of that margin, the log gives up files for them, and enqueues wait for that for up to three seconds. A program that fills the disk at once takes the margin too, and so gets none of those files.

**Cost.** A program that fills the disk slowly does get them. The node then drains on its smallest log and its ballast, which now also holds [the room for statuses](statuses-need-free-room.md).

**Wrong guess.** Counting the log's excess as free left no byte free, and RocksDB needs some to compact.

**Tests.** `DiskSpaceTest.onASmallFileSystemJobsAreRefusedOnlyOnceTheLogIsAtItsLeast`, and `theLogKeepsItsFilesWhenAnotherProgramFillsTheDisk` for the exception.

# On a file system smaller than the quota, jobs are refused before the log has shrunk

**Open. Found by** simulator seed 9135089 on e0b95316, which was refused with live jobs at 24.96% of its file system.

**Cause.** Jobs are refused while a reserve is still free, and the log gives up files only once that is gone too. So the log keeps its full size, an eighth of the quota.

**Tried.** In the test below, 609 jobs fit.

| Change | Jobs that fit | Why it was not kept |
|---|---|---|
| Shrink the log as the refusal nears | 917 | The log would also yield to a program that fills the disk slowly. Its files are the room in which a full node stores [statuses](bug-statuses-need-free-room.md) and [the jobs that it lacks](bug-full-majority-lacks-jobs.md) |
| Count the log's excess as free, with the room for statuses in the ballast | 925 | No byte was left free, and RocksDB needs some to compact |

**Test.** `OutOfRoomTest.onASmallFileSystemJobsAreRefusedOnlyOnceTheLogIsAtItsLeast`, expected to fail.

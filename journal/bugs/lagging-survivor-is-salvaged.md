# The only survivor's jobs become dead letters if its disk lagged

**Fixed in part.** Found by reading the code, and then reproduced in the simulated world.

**How it shows.** A leader with a slow disk takes a burst of jobs and crashes, and the other two disks are lost. After `accept-risk`, a job that was saved well before the burst is a salvaged dead letter, and waits for a redrive.

**Cause.** After a loss, `Provenance` sets aside every replica whose store is [ahead of its log](survivor-ahead-of-its-log.md), as followers that are filled from that log would lack jobs. A store got there in two ways.

1. A leader applies entries that its own log does not have yet, and a checkpoint stored them.
2. A replica that the leader's log no longer reaches fetches state, and is ahead until it has all of it.

**Fix of the first.** `LogFirst` holds a checkpoint's write, and that of a table of finished jobs, until the node's own log has what was applied. A leader whose log is short of room applies nothing ahead of it.
Only if the log is then stuck for room, or the replica stops, does the write go ahead as before.

**Cost.** Commits wait for the leader's own disk while its log is short of room, and a checkpoint may wait a tick. Neither was measured.

**A wrong guess.** The first way was taken for the whole cause. With it closed, the original test still failed for two of its four disks. A trace showed that the slow node had passed on the lead, fallen behind, and crashed in mid catch-up.

**Open: the second.** Such a store is a mix of several moments, which no log describes. It needs either the design in which the survivor's store is the truth, or a second store to fetch into, with room for both.

Two ways to close it (K50) were worked through, and neither was kept. A prototype of the second passed the test below, and failed ten cases of `LostDisksTest`, as jobs in doubt ran unasked.

| Way | Against it |
|---|---|
| Serve from the mixed store | Each page is of a later moment than the one before. So an ID can have two unfinished jobs, and a job can name a payload that never came. Only a salvage sorts those out |
| Let the salvaged jobs carry on, as with one copy | That is safe only because the shard serves nobody until the salvage ends. Here the leader may be another node, or one that went on from an older log, and a job that it had completed would run again |

**Tests.** `SlowLeaderDiskTest.theyStillWaitIfACheckpointFellDueWhileItsLogWasStalled`. `soTheyDoThoughItsDiskLagged` is expected to fail.

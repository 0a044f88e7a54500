# A survivor that was catching up lost jobs that were saved after `accept-risk`

**Found by** an independent, model-run attempt to break [the fix for catch-ups](catch-up-misses-jobs-after-loss.md), which left this case out. 5226a23d has it too.

**How it showed.** Two of three nodes were catching up when the third lost its disk, and the shard went on from one of them. Its replicas then held 1,996, 28 and 28 jobs, with all nodes ready.
109 of 300 new jobs could not be found while the survivor led. 106 of 300 earlier ones were answered `duplicate`, and never ran once it stopped.

**Cause.** The survivor had fetched jobs that its log lacked. `Provenance` set such a replica aside unless it led. Its followers were filled from that log, so they got neither those jobs nor its next number, and a later leader gave the numbers out again.

**Fix.** The exception is gone: such a replica diverges as soon as it learns of the loss, and a diverged replica stands for no election. Its node sets its replicas aside, the shard goes on from what else is left, and the salvage brings back all that the survivor had.

That alone made two survivors wait for each other for good, if each was ahead in one shard and had the shorter log in the other's. A node sets its replicas aside only once none is needed, and a leaderless one counted as needed. One that waits for a longer log no longer does.

**Not taken.** Making the survivor's store the truth needs every later follower to be filled from state and never from the log before that point, through restarts and changes of leader. Never giving a number out twice saves the new jobs, but leaves the replicas unequal.

**Cost.** Such a shard needed a second `accept-risk` ([no longer](../one-acceptance.md)), and its jobs come back by a salvage, which forgets resends.

**On real processes,** with three nodes and the only survivor 20 MB into a catch-up, 044376e6 never ran 99 of 600 confirmed jobs in one of two runs. With the fix all ran in both.

**Tests.** `LossInMidCopyTest.aSurvivorThatWasAheadOfItsLogLeavesEveryReplicaWithEveryJob` and `twoSurvivorsThatWereEachAheadInOneShardDoNotWaitForEachOther`.

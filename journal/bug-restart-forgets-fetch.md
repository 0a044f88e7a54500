# A restarted replica can lack jobs that were saved after `accept-risk`

**Open.** **Found by** reading [the fix for replicas that catch up](bug-catch-up-misses-jobs-after-loss.md), and shown on simulated nodes with five copies.

**Cause.** The replica was restarted in the middle of a catch-up, and another survivor's log reached its own. It has jobs under numbers that the shard gives out again.
It notices when it applies the first such job. If it is down by then and later fetches state, or has been restarted after another checkpoint, it does not, and the jobs are gone once it leads.

**Tried.** A draft in which the checkpoint records that the store is ahead of its log passed the test. It needs cluster format 4, and is not yet merged. Setting aside every restarted replica after a loss would empty most survivors.

**Test.** `LossInMidCopyTest.aRestartedReplicaThatWasAheadOfItsLogCatchesUpWithEveryLaterJob`, which is expected to fail.

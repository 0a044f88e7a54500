# A restarted replica could lack jobs that were saved after `accept-risk`

**Found by** reading [the fix for replicas that catch up](catch-up-misses-jobs-after-loss.md), and shown on simulated nodes with five copies.

**Cause.** The replica was restarted in the middle of a catch-up, and another survivor's log reached its own. It had jobs under numbers that the shard gave out again.
It noticed only by applying the first such job. If it was down by then and later fetched state, or was itself [the survivor](survivor-ahead-of-its-log.md), it did not, and jobs were gone once it led.

**Fix.** From cluster format 4 the checkpoint that holds fetched state also says that the store is ahead of its log, and from which epoch. Another checkpoint follows as soon as the log has caught up.

**Cost.** A node that was killed in a catch-up is set aside and salvaged after an `accept-risk`, even if the loss took nothing.

**Below cluster format 4** nothing new could be stored, so it stayed open there. That is fixed, since [nothing serves below format 4](../self-raising-format.md).

**Tests.** `LossInMidCopyTest.aRestartedReplicaThatWasAheadOfItsLogCatchesUpWithEveryLaterJob`. It now restarts that node with a larger quota, since the salvaged jobs filled it and a full node is not handed the lead. `FormatTest` checks that an older cluster opens no shard.

# A lost disk that turned up was erased if its replicas had moved

**Found by** an independent, model-run test of recovery. After `accept-risk`, a node was stopped for 40 s to put a missing disk back. Its replicas moved meanwhile, so it deleted them as it started, with all 128 jobs that only they held.

**Cause.** A node deleted any replica that the map did not list for it. Only one that was still a member met its leader and found that it had diverged.

**Fix.** The map now only starts an inquiry (`Departures`). A replica is deleted on one of three proofs:

- It holds nothing.
- Its shard failed to form, and so never had a job.
- Its shard's leader says, after a commit, that no loss was accepted since the replica's history, and that it is no voter.

If a loss was accepted, or the map has lost the shard, the replica diverges, and is set aside and salvaged. Until an answer comes it stays open, since an unopened one would pin the node's write-ahead log.

**A wrong guess.** Asking only about replicas that were found on disk at the start would miss a node that was cut off while the loss was accepted. Every removal asks.

**Cost.** A removal takes one more commit. While the shard has no leader, its former replicas keep their disk space.

**What it leaves.** A node that has been removed stops at its start and touches nothing, so its disk is kept but not salvaged. Any member salvages its files if they are put under `damaged/`, as the manual now says.

**Test.** `ReturningDiskTest.itsJobsComeBackThoughItsReplicasHaveMovedMeanwhile`, and the seeded stories in that class.

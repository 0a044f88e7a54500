# An empty node said that it was ready while its replicas were being repaired

**Found by** an independent, model-run test of replication.

**How it showed.** A node returned empty after its replicas had begun to move. It was ready within 4 s, though it still had its votes. The next node was stopped, as in a rolling restart, and all 30 enqueues failed.

**Cause.** Readiness left out both ends of a move, but one of them always votes.

**Fix.** A leaving replica counts until its group has begun to change voters and its leader has fallen silent. An arriving one counts once it votes. It also counts if it was listed before the node started, as the disk may not show its vote.

**Cost.** A node that restarts while a replica moves to it is not ready until that has caught up.

**Test.** `OkToStopTest.anEmptyNodeIsNotReadyWhileTheReplicasThatLeaveItStillVote`.

# A node said that it was ready before it had begun to catch up

**Found by** an independent, model-run test of real nodes, once.

**How it showed.** `/readyz` gave 200 just 2.2 s after a start with 2 million jobs to catch up. A rolling restart that asked at that moment would go on to the next node.

**Cause.** A follower judges itself by the commit index of the heartbeat before the last, so that one under load does not seem to lag. After a start that index was 0, and after a cut link it was old. So for one heartbeat every returning replica seemed level.

**Fix.** A follower that hears from a new leader, or again from one that it had lost, counts as behind until it has what that leader has committed.

**Cost.** After a change of leader a follower is unready for up to one heartbeat longer.

**Test.** `ReturningReplicaTest.aRestartedReplicaNeverSeemsCaughtUpBeforeItIs` and `aReplicaThatWasCutOffNeverSeemsCaughtUpBeforeItIs`. Both failed at every seed, one at entry 16 of 517.

# With one node down, a short pause of another took the cluster's time back

**Found by** an independent, model-run test of the changes to cluster time, on real nodes. 0.5.0 has it too.

**How it showed.** One node was stopped, and another stood still with its clocks eight times, for under a second. The cluster ended 1.6 s behind, and a purge by the caller's clock removed 30 of 30 later jobs.

**Cause.** The woken node answered a question that had waited through its pause. So long a trip allows a wide range of times, and the nearest of those was under 250 ms behind. Of two times that close the earlier wins, which is the rule for drift.

**Fix.** An answer that could mean either a drift or a pause moves no time back. The next, prompt one tells which.

**What it leaves.** With only two nodes up, pauses of under 250 ms still cannot be told from drift, and add up to a gap.

**Test.** `ClusterTimeTest.aShortPauseDoesNotTakeItsOnlyPeersTimeBack`.

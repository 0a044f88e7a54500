# A confirmed pause did not reach nodes that were cut off with a shard's majority

**Found by** an independent, model-run test of limits and policies under faults.

**How it shows.** Of five nodes, two that hold a shard's majority were cut from the rest. A pause and the deletion of a schedule were confirmed on the other side. In 45 s, 841 paused jobs started and 46 ticks ran.

**Cause.** A change was confirmed once the control group had it, and other nodes go on by the map that they have.

**Wrong guess.** That the only cures were to stop jobs while the control group is down, or to let one dead node forbid every pause. Waiting for shards, not nodes, does neither.

**Fix.** The change is [confirmed only once it is in force](../edits-in-force.md). The pair still goes on by its old map, and the caller is told so.

**Test.** `CutLinkTest.aPauseIsNotConfirmedUntilItReachesNodesThatAreCutOffWithAShardsMajority`.

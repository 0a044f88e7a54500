# Open: a pause does not reach nodes that are cut off with a shard's majority

**Found by** an independent, model-run test of limits and policies under faults.

**How it shows.** Of five nodes, two that hold a shard's majority were cut from the rest. A pause and the deletion of a schedule were confirmed on the other side. In 45 s, 841 paused jobs started and 46 ticks ran.

**Cause.** A change is confirmed once the control group has it, and other nodes go on by the map that they have.

**Why it stays.** The pair cannot tell a partition from the death of the other three. To stop in the one case it would have to stop in the other, and jobs are promised to flow while the control group is down.
The other way is to confirm no change while any node is out of reach, so that one dead node would forbid every pause. Neither was built.

**Test.** `CutLinkTest.aPauseAppliesAtNodesThatAreCutOffWithAShardsMajority`, expected to fail.

# Losing a zone stopped a shard that was moving within it

**Found by** an independent, model-run test of operations, which killed both nodes of a zone just as a replica moved from one to the other. The shard waited for a majority of four voters.

**Cause.** A move was two changes, to four voters and then to three. In between, one zone had half of the votes.

**Fix.** Once the learner keeps up, one joint change goes straight to the new voters. The other two zones are a majority of both sides at every stage. A leader that is itself to go hands over in the joint stage, which its successor ends without the control group.

[The model](../returning-replica.md#the-model) had only changes that add or drop. It holds for a swap among two voters with five entries (1.2 million states), and among three with three entries (7.2 million), which is too few to end the change.

**Test.** `HandoverTest.aGroupOutlivesTheLossOfBothEndsOfAMoveAtAnyMoment`. The first script waited for the log line that announced four voters, so it now waits for any change of voters.

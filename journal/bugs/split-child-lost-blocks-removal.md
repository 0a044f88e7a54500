# Two new nodes that died during a split could not be removed

**Found by** an independent, model-run test of the core. The child of a split lost two of its three nodes for good. No job was lost, but `node remove` never ended, and the cluster did not balance meanwhile.

**Cause.** A child was dropped only before its split started. The control group cannot tell whether the parent has given up the range, and if it has, the child may have jobs of its own.

**Fix.** The parent decides, in its own log. If most of the child's nodes are down and it still has the whole range, it commits that this child will get nothing, and answers it no more. Its heartbeat then lets the control group drop the child for a fresh one.

The first design took the split out of the map, and waited for every voter of the parent to know. That needed all of them up, and trusted a leader's report of a state that could still change.

**What is left.** This needs cluster format 4. A child that has taken over is a shard like any other, and waits for its nodes or for `accept-risk`. So does one whose split began before an `accept-risk 0`, or whose parent [has had an accepted loss](call-off-drops-serving-child.md).

**Cost.** A split that is called off copies its jobs again.

**Tests.** `SplitFaultsTest.nodesThatDieWithMostOfANewShardAreRemoved` and `aChildThatReturnsAfterItsSplitWasCalledOffTakesNothing`.

# Two new nodes that die during a split cannot be removed

**Open. Found by** an independent, model-run test of the core. The child of a split lost two of its three nodes for good. No job was lost, but `node remove` never ended, and the cluster did not balance meanwhile.

**Cause.** A child is dropped only before its split starts.

**Why not simply drop it.** The control group cannot tell whether the parent has given up the range. If it has, the child may already have taken jobs of its own. A safe way was designed and not built: take the split out of the map, wait until every voter of the parent knows that and its leader reports a whole range, and only then drop the child.

**What an operator can do.** Start empty nodes under the dead IDs, and accept the child's loss. A child that has not taken over fetches everything from its parent again.

**Tests.** `SplitFaultsTest.nodesThatDieWithMostOfANewShardAreRemoved` is expected to fail. The test after it shows the way out.

# `node drain --wait` never ended on three nodes

**Found by** reading, and by an independent, model-run test of the operator's tools.

**Cause.** The replicas had nowhere to go, and the command waited until they had gone.

**Fix.** It exits 1 and says what is missing, if too few other nodes are active for the node's replicas or for its place in the control group. The node stays draining.
A spare node that is dead or full is no place either, but may soon be one, so the command gives up once no replica has been on its way to a live node with room for 45 s.

**Test.** `ClusterLifeTest.aDrainThatHasNowhereToGoDoesNotWaitForEver`, and `DrainWatchTest`.

# After `node remove`, `dev` could not open its directory again

**Found by** an independent, model-run test of the operator's tools.

**Cause.** It starts every node that has ever run there, and gave up when the removed one exited.

**Fix.** It does not wait for a node that ends because it was removed. It costs nothing.

**Test.** `ClusterLifeTest.aRemovedNodeExitsZeroSoThatNoSupervisorRestartsIt`.

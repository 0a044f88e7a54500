# Renewals waited 15 s at a cut-off node

**Found by** an independent, model-run test of the Python client.

**How it showed.** Running jobs lost leases of 10 s, and enqueues failed past their timeout, though two nodes were well.

**Cause and fix.** The gateway tried for its whole timeout. It now [says that it is cut off](workers-stay-at-cut-off-node.md), which takes about 2 s. A lease of under about 3 s can still end meanwhile.

**Test.** `CutOffGatewayTest`.

# With two one-way cuts, a node that could serve turns its clients away

**Fixed. Found by** an independent, model-run test of [eef0f6fc](mute-node-stays-ready-and-hangs-calls.md), which caused it: 3 runs of 3 on real nodes.

**How it shows.** Node 1 cannot dial node 3, and node 2 cannot dial node 1. Node 1 says that it is cut off, and fails 15 to 24% of enqueues, and every read of a policy. Before that commit none of 616 calls failed. Its `/readyz` is 503 either way, and nothing is lost.

**Cause,** by reading. It hears only a leader that it cannot dial, so it pings. Node 2's answer needs a connection that node 2 dials. The gateway's own connection to node 2 works both ways, but `Reach` does not know of it.

**Why that commit stays.** This takes two faults, at a node that says it is not ready. The old bug took one, and hung every call at a node that said it was.

**Fix.** A pong says that its ping arrived, whichever way it comes back. So it also goes through a third node while the direct link is broken. A mute node's pings arrive nowhere, and it is still cut off.

**Test.** `CutOffTest.butNotOneThatCanStillServeThroughAPeer`.

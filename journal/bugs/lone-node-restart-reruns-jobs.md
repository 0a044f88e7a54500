# A graceful restart of a lone node started its running jobs again

**Found by** an independent, model-run test of the clients.

**How it showed.** A Java worker had just started 20 jobs of 12 s when the only node got SIGTERM. Once the node was back, all ran a second time beside their first runs. `EmbeddedTidewater.restart()` did the same.

**Cause.** A lease is recorded after a second, or when its shard turns to another dispatcher. With no other dispatcher, the node stopped at once with its young leases unrecorded.
Nodes that were all stopped together had the same fault: nobody relieved the dispatcher, and it started jobs to the last.

**Fix.** A stopping dispatcher that nobody will relieve starts no more jobs, has its leases recorded, and waits for the shards' answers (`Dispatcher.windUp`). It does so at once if it is the only one, and otherwise for the last 300 ms of the hand-over.

**Cost.** A lone node with young leases stops one commit later, or up to 2.6 s later if that cannot be made. A dispatcher has 2.3 s to be relieved, where it had 2.6.

**Test.** `LoneStopTest`, with one node and with three. Both failed before.

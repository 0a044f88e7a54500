# One cut link stopped limited jobs, and failed the statistics

**Found by** an independent, model-run record of clients' requests under faults.

**How it showed.** With one link of three nodes cut, in one direction or both, every shard kept a leader and a majority. Yet 5 to 7 of 12 queues under a rate or a concurrency had jobs that waited until it healed.
At both ends `/v1/stats` and two SQS calls answered 503, and `status` often exited with 1.

**Cause.** Permits, counts of leases and statistics went only straight between two nodes, and no other node could act in the place of either.

**Fix.** `Detours` is now every state machine's network. While a node does not answer a ping, or its connection is broken, such messages also go through a third node.
The limits' code is unchanged: it already had to bear repeated and reordered messages. Each kind of message was gone through:

| Messages | On a cut link |
|---|---|
| Limits, statistics, those between dispatchers, pages, repairs, salvage, `RiskAccepted` | Go round |
| Raft | Direct. The leader has a majority, or is replaced |
| Relay | Direct. The shard feeds the next dispatcher |
| Clients' requests that a node passes on | Direct. The client turns to another node |
| Heartbeats, the map, requests for the control group's leader | Go round, since [a later fix](pause-late-in-link-cut.md) |
| Pings, clock readings | Direct. They measure the link |

**Cost.** No bytes are added while answers come. A node that stays silent for 100 ms is pinged. Beside a dead node, statistics take 300 ms, up from 150, and messages for it are also sent to a carrier.

**What it leaves.**

- It needs cluster format 4, so `PageDetours` stays for splits before that.
- Both ends fail `/readyz` if one has a replica that the other leads. That replica is not caught up, and a rolling restart must wait for it.

**A later fix.** Where only one direction was cut, the sender still heard the other node, and so permits went round only once the connection had timed out. For them, only a pong or an acknowledgement now ends the doubt. The first message is still lost, and waits for its repeat. The test is `permitsGoRoundAOneWayCutBeforeTheConnectionBreaks`.

That rule first covered dispatchers' messages too. Overloaded nodes answer late, and clients then dialled far more: 2,216, 2,242 and 791 times in `PastCapacityTest`'s twelve nodes at seeds 4 to 6, against 842, 1,012 and 778 before. So those are left out again.
It does cover the check for an overdue page, without which a split beside a cut link took over 3 s (`SplitFaultsTest`, seed 2).

**Test.** `CutLinkTest`. Without the detour, 20 of its first 29 cases failed.

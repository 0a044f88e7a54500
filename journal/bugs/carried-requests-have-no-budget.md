# What a node carries from clients to another member has no shared budget

**Open.** **Found by** a model's reading of the code, after the other direction had [used up nodes' memory](../full-links.md#the-memory).

**How it shows.** A client that cannot reach a member goes through another node. If that member reads slowly, the node holds over 4 MB for each such client, however many there are. So they can exceed its memory for sockets. No real node has been seen to run out this way.

**Cause.** `ClientSession.take` charges carried messages only to their connection's `ReadGate`. The budget in `ClientProxy` covers only what goes to clients.

**Not tried.** Charging both directions to budgets that all connections share.

**Test.** `CarriedRequestsTest.norAreSeveral`, expected to fail. It counts what six clients can hand over for a member that never answers. The test above it passes, with one client.

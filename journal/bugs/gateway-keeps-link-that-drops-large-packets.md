# A client never goes round a link that drops only large packets

**Open. Found by** a check of bad links on real processes, which dropped packets of over 1,300 bytes from one node to another, as a wrong MTU does.

**How it shows.** At the first node's gateway, every enqueue of 4 KB for the other's shard ends as `unknown` after 15 s, while the gateway stays ready. The Java client's core does the same in a simulated world. Nothing is lost.

**Cause.** Only nodes' own connections are padded. A client tests a node with a small map fetch, which is answered, so it tries no other way. The connection for enqueues breaks after 5 s of silence, and is dialled again over the same link.

**Attempt,** which was undone. When the connection for enqueues broke while the general one was open, `Peer` dialled it again through another node.
The test passed. In one real run all 72 enqueues were saved, the slowest in 6 s. By reading it was not safe:

- The client's core is not told why a connection broke. A reset or a restart would also send a healthy client's enqueues through a third node, and so would starved machines, which can least afford it.
- Nothing led back to the direct way. A small trial would pass, and the next large enqueue would be stuck for 5 s again.
- A gateway may pick its own node as the way round, which has the same link.
- Large outcomes use the general connection, and were not covered.

**The design that would work** pads the client's probes and trials, as nodes pad their heartbeats, so that the link counts as cut and `Suspicion` does the rest. Earlier releases close a client's connection on a message that is no request, so the padding has to be a new field of `FetchMap`.

**Test.** `LargePacketTest.andRoundOneThatDropsOnlyLargeOnes`, which is expected to fail. `enqueuesGoRoundALinkThatDropsEveryPacket` is its control.

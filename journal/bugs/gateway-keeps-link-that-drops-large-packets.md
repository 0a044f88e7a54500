# A client never goes round a link that drops only large packets

**Fixed. Found by** a check of bad links on real processes, which dropped packets of over 1,300 bytes from one node to another, as a wrong MTU does.

**How it shows.** At the first node's gateway, every enqueue of 4 KB for the other's shard ends as `unknown` after 15 s, while the gateway stays ready. The Java client's core does the same in a simulated world. Nothing is lost.

**Cause.** Only nodes' own connections are padded. A client tests a node with a small map fetch, which is answered, so it tries no other way. The connection for enqueues breaks after 5 s of silence, and is dialled again over the same link.

**Attempt,** which was undone. When the connection for enqueues broke while the general one was open, `Peer` dialled it again through another node.
The test passed. In one real run all 72 enqueues were saved, the slowest in 6 s. By reading it was not safe:

- The client's core is not told why a connection broke. A reset or a restart would also send a healthy client's enqueues through a third node, and so would starved machines, which can least afford it.
- Nothing led back to the direct way. A small trial would pass, and the next large enqueue would be stuck for 5 s again.
- A gateway may pick its own node as the way round, which has the same link.
- Large outcomes use the general connection, and were not covered.

**Fix.** `BadWay` answers each of those points.

- It needs no reason for the break. A connection that went unheard for 1.6 s and then broke, while the one beside it is heard afterwards, was not lost to a restart. That covers either connection.
- Every trial is padded with 9 KB, so the direct way is taken again only once it carries large packets.
- A helper that has not answered its trial in a second is passed over, as a gateway's own node would be.

It also leaves a link that loses packets. With 20% loss between one node and its clients, enqueues took 1.3 to 4.4 s at p99 and nothing reacted, as each stall ended before the 1.6 s after which a client tries another way.
Three stalls now add up, if a witness heard the node during each and a prompt answer came between them. A paused node fails the first test, and a busy one the second. The kernel's count of retransmissions would be more direct, but only Linux has it, and the simulator does not.

**What is left.** The first large enqueue still waits the transport's 5 s. Replies are not padded, so a link that drops large packets only towards the client is tried again by use.

**Test.** `LargePacketTest`.

**On real nodes,** one run at 200 jobs a second from four clients. With 20% loss at one node, the p99 of enqueues was 400, 325 and 62 ms in the first three spans of 4 s, and under 20 ms after. With large packets dropped, the slowest took 5.2 s, and with a mute link 2.0 s. None was unknown.

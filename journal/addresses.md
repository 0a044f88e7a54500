# Finding a peer, and knowing that it is the right one

## Names

Netty looks a name up on the I/O thread that dials it. With look-ups that hang for 5 s and one node of three dead, the survivors kept redialling it, and
so froze the threads that carried their own traffic. No job ran for 26 to 68 of 70 s, with a healthy majority.

| Option | Outcome |
|---|---|
| Netty's own DNS client | Never blocks, but is not the system's resolver. It knows nothing of `nsswitch.conf`, and so of names that every other program on the machine finds |
| The system's resolver on other threads, with the last good answer kept | Built. A name has one look-up at a time, and a dial waits 100 ms for it before it uses the old answer |

The JVM keeps an answer for 30 s, so a peer that came back under the same name at a new address was out of reach for that long. A node now turns that cache off.
The client library cannot, as the setting belongs to the whole of its user's JVM. Asking afresh is not enough either: an address that has been given up seldom
refuses a connection, and silence takes 5 s to count. So a connection whose handshake or beat is overdue looks its name up twice a second, and ends if the address has gone. A healthy or idle one asks nothing.

## Copies of a directory

A restore drill starts copies of the data directories on other ports. They hold the live cluster's ID, its nodes' IDs and its addresses. Only the control group's leader checked for a
second node with the same ID, and only in heartbeats. Any node that knew no leader took an address on trust, and every node accepted Raft messages and maps from whoever gave the right ID.
The poisoned address book was the visible part. A copy's higher term or later map would have been believed too.

| Option | Outcome |
|---|---|
| Only the map may change an address | A cluster whose nodes have all moved can never elect the leader that would change the map |
| Check heartbeats more strictly | Leaves every other message from a copy trusted |
| Each connection begins with its dialler's address, and is not heard unless the book agrees | Built. The receiver asks at the old address five times in a second. If that answers, the newcomer is told to stop. If not, it has moved |

This replaced the leader's own check, which took 3 s to accept a move. In `AddressTest` a moved node is ready within 2 s of simulated time, and copies of all three directories stop without changing one entry of a live book.

A node is misled only if [its peers cannot reach the real owner either](bugs/copy-takes-its-nodes-place.md). The address in the map wins as soon as its owner speaks, or after ten seconds if the other has gone.
A copy of a node that is down is that node, moved and on an old disk, which [the returning-replica rule](returning-replica.md) makes safe.

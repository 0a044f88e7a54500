# Holding senders back without refusing them

A valid enqueue may wait but is never refused for memory, and outcomes must not wait behind it. The mechanism is to stop reading a socket. The work was in
finding everything that a client can make a node hold. `OverloadTest` runs a node in 384 MB, with a 160 MB heap and 72 MB of socket buffers.

| What grows | Bound |
|---|---|
| Enqueues that are decoded and unanswered | One budget for the node. Only connections that have carried an enqueue are paused |
| Frames that have partly arrived | A second budget. A frame larger than one read reserves its size first |
| Replies that a small request can make large | Four in progress for each connection, and a few dozen for the node |

The two budgets are separate so that a paused producer holds nothing that a worker's large report needs. A frame with a reservation is always read to its end, so
neither budget can deadlock on the other. A closed connection's enqueues stay charged until they are answered, or reconnecting would be a way around the first.

Two things failed on the first run.

**250 producers of 1 MiB jobs ran the node out of socket buffers**, with both budgets respected. Netty's decoder had grown a 2 MB buffer for each connection's first
frame, and kept it for the few bytes of the next that had come with it. The buffer now shrinks when its connection has to wait, and reads get smaller as clients get more.

**200 senders that stopped inside 3 MB frames blocked every other large frame**: a 1 MiB enqueue got no answer in 60 s. Each held a reservation for the 20 s that a frame may
take, three at a time. A fixed 250 ms of silence cleared them, but also closed honest producers on a busy machine. Patience now starts at 3 s, applies only while others
wait, and halves with each sender closed, down to 100 ms. A sender that trickles still holds its turn for the whole 20 s.

# Telling a busy node from a dead one, at the client

## The problem

Thirty nodes collapsed at a load that ten separate three-node clusters carried on the same machines. After 300 ms of silence each worker took its outcomes to
the jobs' shards, probed their replicas and subscribed elsewhere. Verdicts of silence reached 24,000 a second, and a node had 6,790 connections. A client's probe
waits in the same line as every other client's request, so it cannot tell a long line from a dead node.

## Options

- **More patience.** It delays every failover, and the collapse only moves to a higher load.
- **Answer probes on the I/O thread.** Those are the threads that fall behind first ([slow-nodes.md](slow-nodes.md)), and a node whose state machines hang would seem well.
- **Ask another node**, as SWIM's indirect probe does. Built. Peers' messages have their own threads and go before clients', and the witness sends ten pings a second however many ask.
  A dead node is known 150 ms later than before, at 450 ms, which is before its shards have a new leader and long before its dispatcher is written off.

A wrong verdict must be cheap too, since a node can be too busy even for its peers. So a client only ever turns to two nodes that it is connected to and three more,
and outcomes that bypass a dispatcher go through one of those. They used to go to every shard's leader.

The same question finds a node that only the client cannot reach. The witness then carries the connection. That is done with a second client connection and not with messages
between nodes, which may be lost or reordered: order, back-pressure and the token's rights then need no new code.

## Measurements

The simulator could not show the loop, as work took no time in it. Hosts now have a cost for each event. `PastCapacityTest` has 400 workers and events of 0.5 ms, finds the highest rate
whose p99 wait is under 100 ms, and offers twice that for 20 s. One seed each:

| Nodes | Client | Capacity, jobs/s | Completed at twice that | New connections |
|---|---|---|---|---|
| 3 | Before | 450 | 590 | 426 |
| 3 | With a witness | 450 | 567 | 380 |
| 12 | Before | 500 | 844 | 3,987 |
| 12 | With a witness | 550 | 709 | 1,669 |

So the model shows the spread of connections, which grew with the cluster, but not the collapse: a connection costs it nothing, and the old client even gained by taking its outcomes
past the one busy dispatcher. The evidence about throughput has to come from real processes.

## Wrong guesses

- The first version tried the way through the witness after 600 ms of silence, and doubled that after each needless try. Every worker of a busy node still made one or two
  more connections to it. The try now waits 2 s, unless the direct connection is not open at all.
- A node that had just been restarted was vouched for while the client's last try to connect still hung, so clients went through a witness for 30 s for nothing, and lost
  deliveries when that one was killed (7 of 21,000 simulator seeds). The first good word now starts a fresh direct connection.
- A probe used to open a second connection, since a node may stop reading a producer's first. So one stall of 100 ms doubled a node's connections. With a witness to ask, the probe can go on the
  first, and the second is opened only after 600 ms.
- With 30,000 workers and 3,000 producers on 64 nodes, a node needed 3,500 connections and had 9,200. The rest were second connections, witnesses and dispatchers that workers had left, all kept for 30 to 60 s, or for
  ever beside a busy first connection. Seven nodes reached their limit, and clients that were turned away then tried through witnesses too. Such connections now close after 3 s, and a full node is tried only directly.
- Those were not the whole of it. Up to 4,096 of the connections that an overloaded node seemed to hold were in its listen queue, from which it [took one a round](real-hour.md). And a busy node was still tried by a second connection, and then through a witness, by every client that it had.
  The transport's beats already show that the way is open, so a client now makes neither try while it hears them.
- My first model of a busy host took peers' and clients' events strictly in turn, and flushed after each. That starved the peers as no real node does, and nothing was batched.

## Past capacity, on real processes

This was missed at first, and [past-capacity.md](past-capacity.md) has the cure. Three nodes on separate machines each shared one core with two busy loops, and had 60 producers and 600 workers with small jobs. They kept up with 10,000 jobs a second.
Offered 18,000 for a minute, they went on saving about 17,000, while completions fell to 2,000 or 3,000. No leader or dispatcher changed. Enqueues get cheaper as they bunch up and deliveries do not,
and a sender with under 64 KB unanswered is outside the window that slows senders, so a crowd of them is never slowed. The backlog then spilled, and drained at 2,000 to 4,000 a second while the busy loops ran.

I tried limiting a node's intake whenever workers' messages wait over 40 ms and the backlog grows ([busy-or-dead-intake-limit.patch](busy-or-dead-intake-limit.patch), on b84e372). In one run it was worse where it mattered most:
it held enqueues for 2 to 7 s at rates that the nodes had carried before, since a starved node lags that much at any load, and at 20,000 a second completions still fell to between 1,300 and 7,000.
Held senders build large batches, which pass a limit in jobs a second in lumps. A cure probably has to share the thread's time between enqueues and workers, and not count jobs.

Thirty such nodes kept up with all that sixteen generators could offer, 180,000 a second, so overload was not reached at that size.

## A node that is full

On six real servers past capacity, with 3,000 producers and 3,750 workers, every node reached its limit of connections after a kill, and throughput fell to 25,000 jobs a second. One thread spent 0.4 of a core on accepting and turning away, and nothing was logged.
A client took a refusal like any broken connection: it dialled again within half a second, asked witnesses about the node, and asked the other replicas who led, up to twenty times a second. Each of those could need a connection too.

A refusal shows that the node is alive. So the client now asks no witness, asks the replicas every 2 s, and waits eight times as long to dial, up to 4 s. The node warns every 10 s.
In a unit test with three full nodes, the longer wait alone cut the dials in 8 s from 27 to 9. The cost is up to 4 s before a client finds that there is room. **It has not been run on real machines.**

# Fewer shards, and circles

## The problem

Among 1,008 nodes a job waited up to 21 s for a worker at only 2,000 jobs/s ([scale.md](scale.md)). There was a shard for each node, so each took
two jobs a second. Each still had a session with a dispatcher, connections to its followers and to every producer, and a JVM that never got enough
work to compile. The cost followed the number of nodes and not the load, which is the opposite of what the design asks.
Two parties also needed every node: the control group's leader, and a producer that gives its own IDs.

## Shards follow load

A cluster now founds 32 shards at most, so up to that size nothing changes and every node leads one. Beyond it a shard splits at 2,000 jobs/s, or when one
of its nodes is 30% full. The price is that a sudden rise meets few shards and must wait for splits, and that shards still never merge.

Leaders report their intake in the heartbeat's map of queue rates, under a name that no queue can have. A new field would have been tidier, but
would have had to wait for a new format.

## Reaching a thousand nodes with few connections

These were compared on paper; the last was built.

| Way | Connections at the busiest node, of 1,000 | Why not |
|---|---|---|
| Direct, closing the longest idle | 1,000 at the control leader | Past its bound, a producer dials for most batches |
| Through any node | 1,000 at every entry node | It only moves the problem |
| Gossip for liveness and maps | A few at a time, but ever new ones | The planner wants each node's own report, and soon after a change |
| **32 circles, by ID** | About 32 to its circle, and 32 to its leaders or deputies | One more hop |

A deputy keeps no state, so to both ends it is part of the network, and losing one is a lost message. Summing heartbeats there would spare the leader work,
but it hears at most 200 a second anyway.

A node that passes requests on never resends. Only the client knows whether a resend is safe, and it already handles an unknown outcome. The network between nodes may
lose or repeat a message, which a client's connection cannot. So slow requests are asked after, and repeats are dropped by number: a repeated cancellation
would otherwise remove a later job of the same ID. A leader cannot slow one sender through a socket that many share, so past a bound it turns routed enqueues back.

The first version counted every request that came back as a setback. One silent leader returned dozens at once, so the client ran through its circle, and
each new entrance waited its own 600 ms for the same node. With an entrance paused among 64 simulated nodes, the longest enqueue took over 2 s in 19 seeds
of 20; the test's one seed hid that. Since b2360f3 counts them as one, it is 0.7 to 1.0 s in the same seeds.

With both changes, 1,002 nodes offered every job within 608 ms at 2,000 jobs/s once they were warm, and no node looked at had over 149 connections. That run had 32 shards, so its producers
went straight to the leaders: passing requests on has not been timed on real nodes.

## Checks

In the simulator a fifth of the clients go through other nodes, and every cluster of three nodes or more has a deputy.
Four bugs were planted to see what that is worth. One, never giving up on a lost request, was caught within 22 seeds. Three went through 1,000 seeds each: serving a repeated request,
taking an answer meant for an earlier life, and trusting a passed-on redirect. Each needs a rare coincidence, such as a late message and then a refusal at quota.
So each has a test of its own that fails with the bug, in `RoutedCallsTest` or `EnqueuesTest`.

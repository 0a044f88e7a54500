# Measuring scale

The figures are in [docs/performance.md](../docs/performance.md#scale). Losing a node at depth has its own entry, [repair-at-depth.md](repair-at-depth.md).

Simulated time had found no fault among 1,000 nodes. Real ones fell over twice, both times because work takes no time in a simulation:
every timeout that answered slowness with more work fed itself.

## Waits of seven seconds among 100 nodes

The first guess was a hundred cold JVMs. The cause was in the dispatcher's pulls. A pull asked for half of the type's window, so two were open at a time
however large the window grew, and the window did not grow when a shard ran dry. A short backlog is spread one or two jobs to a shard, so clearing it
took a round trip for every two shards. `ManyShardsTest` stalls the workers for 2 s, with 20 ms round trips:

| Shards | Longest wait before | After pulls follow what shards yield |
|---|---|---|
| 60 | 2.3 s | |
| 300 | 5.6 s, and still behind after 3 s more | 1.9 s |

## The stampede of shards

On 1,008 processes, 40,000 jobs in as many types went into a queue with no workers, and stats were asked for. The cluster never answered again. Every
machine was saturated, and each node was dialling some 80 others that did not finish a handshake. Reading the code gave three loops:

- The end of a relay's round cost its dispatcher a look at every type. A stall of 600 ms ends all 1,008 rounds, and 1,008 looks at every type are the next stall.
  Ended rounds are now swept in one pass.
- All shards leave a silent dispatcher together, and gave the standby the same 600 ms to greet them all. It now gets 5 ms a shard. The price is that a
  standby which is itself silently dead is found out in 5 s, not one.
- A queue with 1,000 jobs/s had one dispatcher, which talked to every node: 30,000 messages a second in simulation, mostly heartbeats. A dispatcher now
  keeps to 256 shards, and four handle 7,000 each. Letting idle sessions beat more slowly would save more, but the silence limit is also what stops a
  dispatcher from offering jobs that its shard has given to another.

Widening for fan-in exposed an older fault. A lone worker went to whichever dispatcher asked first, so some never got it: 1.5 s at width four. It now goes round in a ring.

## The stampede of stats

With those fixed the second run collapsed in the same way, under 500 jobs/s, so they had not been the whole cause. What both runs shared was a question for stats: `bench` asks
once a second. A node that was silent for 600 ms was replaced by six others, but it was only slow, and gathered its branch too. That multiplies at each of four levels.
The tree also left out the asker, so its edges shifted whenever the client tried another node, and each new edge is two connections between cold JVMs.
The tree now has one shape, and its patience grows with the cluster. A node that is known to be dead is still replaced at once.

The third run, which also had 216 cores in place of 144, stayed up. Its waits were still long for the queue's first half minute, while the queue widened and the
dispatchers were compiled; which of those matters was not separated. Next: start a queue wide in a large cluster.

## Ten times the machines

Three nodes passed at 3,750 jobs/s each and thirty at 1,500. Capacity was not the limit: at 45,000 jobs/s a node used 0.5 to 1.1 of its four cores, the tunnel took about as much again,
and the same nodes carried 450,000 once clients batched. The tail was. Every producer enqueues to every node, so one slow machine in thirty is 3% of the jobs, and some lost a fifth of
their time to neighbours. The other part is the start: a queue widens in steps over eight seconds, and each step moves most workers, as a worker's place is its number modulo the width.
A consistent hash would move few; it was not tried. With 40,000 types on ten dispatchers, healthy types waited seconds; the cause was not found.

## The listen queue

With 9,000 workers and 900 producers dialling 24 cold nodes, some enqueues waited 26 s. The first dispatcher had counted 50,239 overflows of its listen queue, and peers could not
get in either. Netty accepts 16 connections a round, and a busy thread's rounds are long. It now takes up to 1,024.

## An idle node

By thread, in % of a core, a minute after forming: state machines 1.1 to 1.7, sockets 0.5, measuring the disk 0.1, the collector 0.1, and the optimising compiler 1.3 to 3.5.
So the largest part of the old figure was the JVM compiling the code that runs 100 times a second. A node with no entry, queue or election for 3 s now ticks every 40 ms,
which took its wake-ups from 120 a second to 47. What is left is a consensus heartbeat every 320 ms for each group.

## Growing

The planner admitted the first node of a batch and, in the same step, split a shard onto it and two old nodes, since its survey still showed a calm cluster. That is fixed.

The earlier misses (88.5 ms, and 432 ms on eight busy cores) came from nine JVMs starting on the cores that served the load. Separate machines passed at the first try.
The slowest enqueues are still in the seconds when new nodes take their first traffic. The run on eight cores also showed a dispatcher with no history keeping quick types
6 s behind; see [slot-policy.md](slot-policy.md).

# Measuring scale

The figures are in [figures-at-ff5f4c3.md](figures-at-ff5f4c3.md#scale). Losing a node at depth has its own entry, [repair-at-depth.md](repair-at-depth.md).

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
dispatchers were compiled; which of those matters was not separated. The cure was fewer shards: see [circles.md](circles.md).

## Ten times the machines

Three nodes passed at 3,750 jobs/s each and thirty at 1,500. Capacity was not the limit: at 45,000 jobs/s a node used 0.5 to 1.1 of its four cores, the tunnel took about as much again,
and the same nodes carried 450,000 once clients batched. The tail was. Every producer enqueues to every node, so one slow machine in thirty is 3% of the jobs, and some lost a fifth of
their time to neighbours. The other part is the start: a queue widens in steps over eight seconds, and each step moves most workers, as a worker's place is its number modulo the width.
Workers now find their place by a consistent hash; its effect alone was not measured. The waits with 40,000 types are in [starved-types.md](starved-types.md).

## How wide a queue should be

On 30 nodes of two cores, at 31,500 jobs/s, the rule gave six dispatchers, and the slowest enqueues were at a handful of nodes. Making every node a dispatcher evens that out,
and each shard then feeds its own ([scale-full-width.patch](scale-full-width.patch)). One run each, on the same machines, in ms:

| Dispatchers | Jobs/s | Enqueue p99 | Healthy types' p99 wait | Worst type |
|---|---|---|---|---|
| 30, on new JVMs | 31,500 | 46 | 2,394 | 8,868 |
| 30 | 45,000 | 38 | 57 | 6,582 |
| 6 | 31,500 | 57 | 146 | 1,195 |
| 30 | 31,500 | 24 | 268 | 4,169 |

I had expected the full width to pass, and had begun to build it. But a dispatcher then has 280 slots for 700 slow types, and cannot tell them from the rest. The dispatcher's model agreed,
even with peers telling each other which types are slow. On two seeds the worst type waited 7.8 and 10.2 s on 30 dispatchers, and 65 and 771 ms on ten. Isolation is the main job,
so a queue stops at a third of the nodes, and only gets there sooner: at 3,000 jobs/s each, not 5,000. That this helps enqueues is not shown. It was measured on other machines,
where three nodes failed at every load tried.

A node at 1,050 jobs/s used nearly as much CPU as one of three at 2,100, so the cost follows wake-ups and packets and not jobs. The nodes with the most slow enqueues were the ones that lost the most time to neighbours.
What is left to try is to move leaderships and dispatchers off a node that is slow, which needs more shards than nodes to do evenly.

## Thirty thousand workers

A queue's width followed only the jobs that it started. So 30,000 workers dialled one dispatcher and its standby, few jobs started, and the queue stayed narrow. The default limit on
connections also passed the limit on open files. Both are fixed: a small worker counts for a job a second. A large one does not, as it may subscribe at every dispatcher, and would widen the queue without end.

With 18 nodes and all the workers on one machine of eight cores, they could then connect, but three jobs finished in 52 s. Counting messages showed thousands of verdicts of silence a second: a worker gave a busy node 300 ms,
and then dialled the next one too. A first greeting now gets 4 s. About half the jobs then finished as they came; that run also had no optimising compiler, and the machine was still saturated.

On separate machines it still fails. Idle workers keep their first two connections until they get a job, which I think leaves two nodes full and turning producers away. The generators ran out of descriptors too, and
the two causes were not separated. Next: let idle workers leave a crowded dispatcher at a measured pace, and keep room for producers.

## Cold JVMs

What still misses among a thousand nodes is the first seconds of anything: the first load, and the first calls for stats. With 72 nodes on eight cores under 2,000 jobs/s, the optimising compiler
took half of all CPU, and it took 137 of 300 samples in a node's first answer for 40,000 types. One run each:

| JVM | First and second call for stats, s | Enqueue p99, ms |
|---|---|---|
| As it is | 2.7, 1.2 | 1,157 |
| Compiler threads at nice 10 | 2.9, 1.4 | 1,264 |
| Thresholds for optimising 20 times as high | 2.8, 1.3 | 588 |
| No optimising compiler | 1.6, 0.9 | 132 |

The last would make a fine benchmark. But three such nodes at 9,000 jobs/s used 89 s of CPU in each of three runs, where the usual JVM used 88, 64 and 58. Nodes live for weeks, so nothing was changed.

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

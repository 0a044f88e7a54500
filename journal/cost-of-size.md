# Why a job cost more on more nodes

## The problem

At 24,000 jobs a second a job cost 107 µs on 3 nodes and 482 on 15, where enqueues also missed their limit. A node used most of a core whatever its load.
The guess was that every sender, shard and dispatcher talks to every other, so that batches shrink as the cluster grows.

## Counting

A scratch build counted socket writes by their first message. These are single runs of `steady.json` on 12 cores of a busy machine, at 0a8de011, so trust the counts over the times.

| For each job | 3 nodes, 12,000/s | 6 nodes, 9,600/s | 9 nodes, 14,400/s |
|---|---|---|---|
| Dispatchers | Every node | 3 | Every node |
| Writes of enqueues and their answers | 1.86 | 1.96 | 1.96 |
| Writes of deliveries, reports and confirmations | 0.98 | 1.04 | **1.93** |
| Writes between shard and dispatcher | 0 | 0.46 | 0 |
| Writes of entries and acknowledgements | 0.19 | **1.06** | **0.78** |
| Entries | 0.07 | **0.30** | **0.30** |
| Syncs | 0.13 | **0.65** | **0.50** |
| Rounds of the state machines | 0.42 | **2.9** | **3.6** |
| Wake-ups; packets | 0.9; 4.5 | 4.3; 6.9 | 4.4; 6.9 |
| Server CPU, µs | 197 | 372 | 384 |

**The guess was mostly wrong.** A producer that sends 150 jobs a second already writes each by itself on three nodes, so more shards take nothing from it. And the queues of 15 and 27 nodes already had a dispatcher beside each leader.
What grew was the work that a node does by the clock. Each shard began 240 entries a second at any load, and each entry caused its own sync on three nodes, with the rounds around it. All of them ran on cold caches.

Three more causes showed up on the way:

- Workers group their reports only above 2,000 starts a second, and keep their turn above 5,000. Both were judged by one dispatcher's rate, so a wide queue lost them.
- The spare follower trailed only from 6 MB a second to a shard. A large cluster of small machines never got there, and wrote everything three times.
- Sixty nodes founded 32 shards and split their way to 240, each on its own three nodes.

## The design

A node does one wave of work a [beat](loops-and-beats.md), and all nodes beat in step.

- **One sync serves all of a node's groups** (`SharedSync`). A leader's own write waits for the entries that its node follows. They arrive when its own reach their follower, so the commit is no later.
  It waits only if such entries came a beat ago, and stops when they come, when a follower has answered, or at the next tick. So it needs no timer, and a silent neighbour costs one sync's time.
- **The spare follower of a thin log trails too,** and gets its entries every 40 ms, on a beat. A late commit is noticed when it is due, and not on the next beat.
- **Reports and turns follow the whole queue's rate.**
- **A node's shards are neighbours on one set of replicas,** and up to 64 nodes found all the shards that they will need ([one-plan.md](one-plan.md)).
- **An entry waits for its jobs' ID look-ups,** for half a beat at most. One ID that had to be read from disk used to send its whole batch into the next beat: 10 ms in `BeatTest`, against under 8.

## What each change gains

`CostOfSizeTest` runs whole nodes in simulated time, here at 1,600 jobs a second each, with beats of 8 ms. The figures are for each node and beat.

| 15 nodes | Syncs | Messages to peers |
|---|---|---|
| The beat alone | 2.43 | 4.73 |
| With the shared sync | 1.98 | 4.72 |
| With the trailing follower instead | 2.04 | 2.91 |
| With both | 1.29 | 2.90 |

| Both | 3 nodes | 15 | 60 |
|---|---|---|---|
| Syncs; messages, with the old placement | | 1.29; 2.90 | 2.47; 8.19 |
| With the new | 1.33; 2.85 | 1.25; 2.82 | 1.24; 2.82 |

The floor is one sync and two messages. The rest is the spare's lumps and the heartbeats.

On nine real nodes, with beats of 4 ms, these two and the reports together took syncs from 0.30 a job to 0.18, peers' writes from 0.68 to 0.37, workers' from 1.62 to 0.88, and packets from 6.7 to 4.5.
Going to beats of 8 ms, with no thread apart for workers' sockets, then took wake-ups from 2.9 to 0.9.

These are single runs on an idle machine of 32 cores: `scripts/cpu-by-thread workloads/steady.json 55 70`, at 1,600 jobs a second for each node. They include the new loops and codec.

| Commit | Nodes, and the cores that each is told it has | µs a job | Of which the log's loop, dispatch, the log's writer | Packets | Enqueue p50, p99, ms |
|---|---|---|---|---|---|
| 0a8de011 | 15 of 4 | 482 | 248, 110, 84 | 7.1 | 6.8, 393 |
| 0cf6099f | 15 of 4 | 178 | 97, 43, 22 | 4.4 | 8.5, 13 |
| 0cf6099f | 30 of 2 | 250 | 139, 49, 30 | 4.6 | 11, 21 |

**The aim of a third, 161 µs, is missed by a tenth.** The counts are level from 3 nodes to 60, but the CPU at 30 is not. Those nodes shared the machine's caches with twice as many, and a JVM on two cores inlines less.
Which of the two it is was not separated, and 60 real nodes were not run. Since then producers have had a thread of their own from four cores, which these figures lack.

## What it costs

Nine simulated nodes, with 0.7 ms on each link and 0.8 ms to sync. Each cell is without the shared sync and the trailing, and then with them.

| | Syncs a beat | Enqueue mean, ms | p99 | p99.9 |
|---|---|---|---|---|
| Calm | 2.57, 1.37 | 7.9, 8.1 | 13, 14 | 15, 16 |
| Clocks up to 7 ms apart | 2.97, 2.07 | 7.6, 8.0 | 13, 14 | 14, 15 |
| Each node frozen for 12 ms of every 400 | 2.51, 1.41 | 8.2, 8.5 | 18, 19 | 22, 24 |

An unfinished job of a thin log now has two copies for 80 to 120 ms, as one of a busy log always had for 80.

### Callers that wait for each answer

The beat is a share of the time in which a producer comes back to a node. One that gives its own IDs and waits for each answer comes back rarely too, as it is waiting at the other nodes. So the beat fed on itself, and could climb to 8 ms.
Its requests tell it apart: the serials show how many jobs it has sent to all nodes, and the floor shows that it has no other out. While nine in ten are like that, the beat is 1 ms (`BlockedSenders`). `steady.json` keeps its 8 ms.

Each caller here is a client of its own. These are all the runs, of 4 s each, on 12 cores of a machine whose load varied a great deal. Figures in the same place in a row were measured within minutes of each other.

| Thousands of jobs a second | 0a8de011, with no beat | With the beat | And this rule |
|---|---|---|---|
| 3 nodes, 32 callers | 12.8, 12.8, 8.5 | 10.8, 12.0 | 8.4, 11.1, 5.9 |
| 3 nodes, 128 callers | 26.6, 34.7, 17.4 | 15.1, 26.9 | 26.7, 27.7, 14.5 |
| 6 nodes, 32 callers | 4.4 | 3.6 | 7.8 |
| 6 nodes, 128 callers | 17.6 | 12.1 | 20.6 |

It removes the worst case, and six nodes are now quicker than they were. **Three are still up to a third slower for such callers,** and the rule did nothing for 32 of them. The cause was not found, and it needs a quiet machine. [waiting-callers.md](waiting-callers.md) took it up.

## Designs that lost

| Design | Finding |
|---|---|
| [Pack the leaders on few nodes](cost-of-size-packed.patch) | Before the beat, nine nodes with 3 shards cost 169 µs against 384 with 18. It was not measured with the beat. It saves CPU only where there is plenty. A leader of three times the jobs has three times the packets, and on two-core machines the network alone took a core at the old rate. Its followers' JVMs are also cold when they take over |
| One shard a node | Not measured. It would halve the entries, but a dead node's whole load then falls on one other |
| Enqueue through one node, which passes jobs on | On paper. Among 48 nodes at 450,000 jobs a second, a beat's 75 jobs go to 47 peers, so there is no batch to gain. |
| Seat a narrow queue's dispatchers on its leaders | On paper. Released clients work the seats out for themselves, and evening out the other shards would move many at each failover. At most half the jobs would skip a hop |
| Lock the nodes' waves together by their messages, without clocks | On paper. It leaves one node of three with two syncs, and the wall clock is simpler |

I had feared that 444 slots for each of 27 dispatchers could not keep healthy types apart, as [280 could not](scale.md#how-wide-a-queue-should-be). In the model, `brownout-short.json` passed three seeds of three at widths of 13 and 27, with worst types of 549 and 649 ms. So the rule for width is unchanged.

## Two faults that this uncovered

- With grouped reports, twelve simulated nodes carried enough to be truly overloaded in `PastCapacityTest`, and made 1,925 connections in 20 s. A lagging dispatcher took several rounds to count the workers that it had been sent, so its donors overshot, and then took them back.
  A donor now waits until the peer's supply has risen, for a second at most: 550 connections, and 4% more jobs. Making it wait before giving to any peer gave 463, but would keep a second dispatcher in need waiting.
- A merge of ID tables went on after all their jobs had gone, at a slice a second. It is now given up.

## What is left

- The log's loop spends 66 µs a job outside the kernel, against 22 on three nodes. Its profile is flat: a beat's 13 jobs meet five rounds of cold code and cold tables. Ticks are 8% of a node's CPU, and its dispatcher's outcomes wake it once a beat for nothing.
- A queue that is narrower than its cluster still costs each node a message each way for each dispatcher and beat. Many narrow queues therefore approach three writes a job. That was not measured.
- Beyond 64 nodes a cluster still starts with 32 shards and splits under load.

## Questions for many machines

Run the bare program on the same machines first, and keep their clocks within a millisecond.

| Question | Why one machine cannot say | Smallest cluster |
|---|---|---|
| Is the CPU of a job level with size? | Its nodes share caches and a disk | 6 and then 24 servers of two cores, at 1,600 jobs a second each, for three minutes |
| Does a beat of 8 ms leave room under 25 ms on a real network, or should it stop at 4? Do syncs stay near 1.3 a beat? | Loopback has no delay, no skew and no neighbours | 6 servers of two cores and 2 generators, at 10,000 jobs a second from 300 producers, with each beat in turn |
| Can a two-core server lead half as much again, in a recovery, when a neighbour has died? | The tunnel's share of its cores is missing | The same 6, with `brownout-short.json` and a kill. If so, 27 for the hour |
| Can a four-core server carry 9,400 jobs a second from 3,000 producers, and twice the outcomes in a recovery? | It cannot hold the connections and their packets | 6 servers and 6 generators at 56,000 jobs a second, with all 3,000 producers and 3,750 workers. If so, 48 for the rest: the control group, and the crowd that connects |

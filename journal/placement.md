# Placing shards

The control group's whole state is the map, and each log entry is a delta. The same bytes go to every node and client. All else
(who is alive, who leads, how full the disks are) is soft state from heartbeats, which a new leader has again within one beat. The
planner is a pure function of the two, so most of its tests need no cluster and 1,000 nodes take a second.

## One measure of load

Hashing by ID gives every shard the same mix, so its traffic and its bytes both follow its share of the hashes. Balancing that one
number balances CPU and disk together, and needs no measurement that could oscillate. A move is made only if it lowers the sum of
the squared loads, so balancing ends.

Few shards make large batches, so there is one for each node to lead. I guessed that halving would keep every node within 1.4 times
an even share. Growing from 3 to 50 one node at a time, in `PlannerTest`:

| Nodes | 4 | 5 | 6 | 11 | 12 | 17 | 23 | 24 | 35 | 47 | 48 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Most replica load, against even | 1.11 | 1.11 | 1.00 | 1.22 | 1.00 | 1.42 | 1.28 | 1.00 | 1.46 | 1.31 | 1.00 |
| Most leader load | 1.33 | 1.67 | 1.00 | 1.83 | 1.00 | 1.42 | 1.92 | 1.00 | 1.46 | 1.96 | 1.00 |

The guess was wrong. Just short of a doubling one wide shard is left, and its leader does twice the work of the others. Two or
four shards a node would smooth that, and halve or quarter every batch. That has not been measured.

## What went wrong

- The throttle counted a copy to a dead node as under way. Two of those at one source blocked their own replacement for ever.
- The first run on real processes removed nine nodes, one command each. Five replicas and a control seat went to nodes that were
  removed within the next two seconds. Drains now wait for the same calm as growth.
- A removed node exited as soon as it held no replica, while its dispatcher still had leases too young to be recorded, so those jobs
  ran twice with no fault. It now stays until its dispatcher is empty. SIGTERM had the same flaw: a stopping node now has itself
  marked down, which moves its queues but, for 30 seconds, none of its replicas.

## No stampede

A zone of 333 nodes holds a replica of every shard. Copying all of them again would load the survivors when they are weakest, and
would put two copies in one zone, only to be undone when the zone returns. So a silence of more than a tenth of the nodes waits
15 minutes. Control seats are still refilled, as they cost nothing.

## A thousand nodes

`LargeClusterTest` runs real control and consensus code with empty shards, in simulated time, where work takes none.

| Nodes | Formed in | A policy everywhere within | Idle messages a second, median node | Busiest node |
|---|---|---|---|---|
| 10 | | | 27 | 47 |
| 150 | 0.24 s | 50 ms | 27 | 338 |
| 1,000 | 1.19 s | 100 ms | 25 | 436 |

The busiest is the control leader. The heartbeat slows with size so that it hears at most 200 a second, but it does keep a connection
to every node. Gossip would avoid that, at the price of a second way to spread the map.

Stats are summed in a tree with six branches a node, so 1,000 nodes make four levels. With 40,000 types on every node, a level
decodes six lists of 1.9 MB and sums seven. Sorting all rows and adding neighbours took 120 to 380 ms once warm. Summing in a hash
table and sorting only the result took 90 to 140 ms, and decoding 40 to 110 ms more on other threads. Both ran on an overloaded
machine. Four levels come to 0.6 to 1 s, so the one-second goal is plausible and unproven.

## Growing under load

`scripts/grow-and-shrink` takes real processes from 3 nodes to 12 and back at 4,000 jobs/s. Four runs (one of 110 s, three of 38 s)
lost no job and reran none. Growing took 9 to 21 s and shrinking 12 to 19 s. Enqueue p99 was 698, 277, 583 and 152 ms against a goal
of 50, on a machine with a load average of 26 to 108, where nine cold JVMs start in the middle of the run. In one run a job waited
10.1 s, the length of a lease, after its queue had moved. It has not recurred, and the cause is not known.

To separate the protocols from that noise, `ResizeTest` does the same with the real client in simulated time, on 12 seeds. Enqueue
p99 was 7 to 40 ms, but jobs waited far longer for a worker. Each worker paused for a second between fetches of the map, so that
a run of changes would cost it little, and so it often learnt a second late that its queue had moved. The node now does the spacing,
and makes an exception of a change to the members or widths.

| | Wait p99 | Longest wait |
|---|---|---|
| The client pauses | 171 to 914 ms | 270 to 1,041 ms |
| The node spaces its answers | 14 to 40 ms | 81 to 250 ms |

On 80 seeds one still had an enqueue p99 of 52 ms. The end of a split waited for three ticks in a row on its way through the control
group. With two of them gone, p99 on those seeds is 2 to 30 ms, and the longest wait 164 ms.

The real runs came before these changes. Sixty real processes on one machine passed smoke.json on 18 cores. They had failed it, with
3,156 jobs overdue but none lost, when they shared 14 cores at a load average over 100.

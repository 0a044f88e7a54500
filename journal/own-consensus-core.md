# Our own consensus core

## The problem

Every job is replicated three times before it counts as saved, and the whole server may spend about 60 µs of CPU on it. A node
also holds several shards, one slow type must not pin their logs, and a node may come back with an old disk. Raft is easy to get
wrong, so the question was whether a library could do this.

## What was measured

Three processes on one 32-core machine with one disk, 5 KB records, fsync on, state machines that store nothing. The *floor* is
bare replication with no elections or recovery. CPU is for all three processes at 45,000 records/s. Each row is the best
setting of several for that system, with 32 groups and 64 records an entry. The sources are in [replication-spike](replication-spike).

| System | Peak records/s | p50 / p99 ms | CPU µs a record (user part) |
|---|---|---|---|
| Floor, O_DIRECT, reused file | 205,000 | 1.0 / 1.5 | 19 (4) |
| Floor, buffered, reused file | 114,000 | 1.1 / 1.7 | 25 (2) |
| Ratis 3.2.1, 4 KB preallocation | 90,000 | 3.1 / 67 | 109 (53) |
| Ratis, defaults | 82,000 | 2.5 / 170 | 174 (52) |
| SOFAJRaft 1.4.1 on RocksDB, malloc tuned | 139,000 | 3.6 / 13 | 117 (70) |
| SOFAJRaft on RocksDB, defaults | 88,000 | 6.4 / 16 | 246 (70) |
| SOFAJRaft on segments | 56,000 | 20 / 292 | 370 (89) |

With 8 records an entry the floor took 40 to 55 µs and the libraries 257 to 330, so the size of an entry mattered more than the
mode of I/O. These are single short runs on a shared machine, and the floor's peak ranged from 103,000 to 205,000 between
settings: only the factor of four means anything. Failover and catch-up were not measured.

## What was read

The sources of Ratis, SOFAJRaft, MicroRaft, Aeron Cluster and Kafka's Raft module were read, not tested, for four needs.

| Need | Found |
|---|---|
| One log and one sync for all of a node's groups | In none. SOFAJRaft and MicroRaft would let us write that store ourselves |
| A guard against an old disk | In none. Kafka and Ratis notice some wiped ones |
| A whole cluster replayed from one seed | MicroRaft and Kafka's module; in part Aeron. Ratis and SOFAJRaft own their threads and clocks |
| Catch-up that leaves finished jobs out | In none: each sends a snapshot of everything |

## The choice

Our own core. The best library used nearly twice the whole CPU budget before any queue logic, and we would still have written the
log, the old-disk guard and the catch-up. Had we needed one, it would have been SOFAJRaft with our own store.

The price is that consensus bugs are ours. We pay it with seeded fault runs (`RandomFaultsTest` and the simulator), a model of the
one part that is not textbook Raft ([returning-replica.md](returning-replica.md)), and planted mistakes that show both can fail.

## Where it departs from the textbook

- **Loss is found by an empty append, not by resending.** Heartbeats have their own connection and may overtake entries, so they
  can say nothing of what is in flight. An empty append queues behind the entries and is rejected only if they were lost.
  Resending on a timeout would double the traffic just when the link is full.
- **Timeouts count running time.** A tick adds at most 50 ms, so a node that was paused hears its peers before it suspects them.
  Heartbeats first used that clock too. That was wrong: a loop held up for 200 ms at a time would have spaced them 400 ms apart.
- **Idle groups slow down, and do not fall silent.** They beat every 320 ms, not every 80, and all of a node's beats to a peer share
  one message. Silence would need a failure detector or a wake-up call from clients. A node has a few replicas whatever the
  cluster's size, so the cost is flat, and a dead leader is still replaced within a second with nobody asking.
- **A leader that cannot hear its majority says so** as it steps down. Otherwise followers that still hear it would wait out a
  second timeout, and the two together pass one second.
- **Of two nodes that try a pre-vote at once, one gives way,** which leaves few split votes.

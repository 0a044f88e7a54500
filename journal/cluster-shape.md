# Why a log tier, relays and bounded dispatchers

## The problem

45,000 jobs a second of about 5 KB, in 4,000 types, and a database that may run at a tenth of its speed for an hour. At worst that leaves
144 million jobs and 720 GB a copy. Meanwhile the queue has to go on accepting, and types that do not use that database must not notice.
Two figures rule out most designs: a byte of memory for each waiting job costs 144 MB, and anything done once per type is done 4,000 times.

## What was tried or read first

Measured on one 32-core machine, three replicas, 2 to 8 KB payloads; short runs, so floors for each product (see [peers.md](peers.md)).

| Shape | Example | Result | Why it is not enough |
|---|---|---|---|
| A file for each type | quicklib | 79 jobs/s with 4,000 types | A fixed cost for each file pickup; see [quicklib.md](quicklib.md) |
| A replicated log for each type | Kafka, 4,000 topics | 2,700 jobs/s, 13,400 us of CPU a job | Every topic syncs its own files, and the disk does about 12,000 syncs a second |
| A few logs that types share | Kafka, 6 topics | 76,400 jobs/s | Fast, but the window of unacknowledged records is a span of offsets, so slow jobs block the ones behind them |
| A Raft group for each type, one shared write-ahead log | RabbitMQ | 13,500 jobs/s with 4,000 queues, 33,100 with 12 | The shared log keeps 40% of the rate where Kafka keeps 4%. But it documents 32 bytes of memory a message: 4.6 GB for the bad hour |
| Everything in memory | Valkey streams | 21,200 jobs/s with 4,000 streams | 720 GB does not fit. At its memory limit it also refused the list commands that reliable dequeues use |
| A log in front of a memory store | Slack's Kafka and Redis (read, not run) | | Enqueue survives a full store, but a relayed job rests on Redis alone, and a person sets the relay's rate |
| Bare replication, no queue | Our spike | 100,000 to 200,000 records/s, 19 to 55 us each | Not a queue. It shows that the disk and three copies are not the obstacle |

## What follows

- **The backlog lives on disk, in logs that all types share.** The Kafka and RabbitMQ rows differ in little but who owns the fsync, so there is
  one write-ahead log a node, and a type is a field.
- **Order of storage is not order of delivery.** Sharing a log is only acceptable if a slow type can be passed by. So something has to sit between log
  and workers and choose: the dispatcher.
- **The dispatcher is a cache.** Slack's split is the right one, with one change: the log keeps a job until it finishes. Dropping a job from dispatch
  memory is then always safe, a full dispatcher can always move, and its crash loses nothing.
- **Relays send against credit, type by type.** That replaces the rate that an operator would set in the middle of an incident. A type's backlog stays in the
  log and is pulled as fast as it drains.
- **Shards are ranges of the ID's hash.** Under Zipf 1.0 the hottest of 4,000 types has 11% of all traffic, so sharding by type would be uneven. By ID, load is even
  and a repeated ID always meets its original.
- **Control is off the path of a job**, so that losing it stops changes and not work.

## The price

A job crosses one more hop than in a queue whose log serves workers directly, and a job that waits long is written twice. Every type spans every shard, so
a type's limits need one place to be counted. An enqueue with its own ID cannot avoid a sick shard.

# Which SQS queues exist, and how large attributes may be

Three differences from SQS broke frameworks. Celery calls `ListQueues` as it connects, which failed once some 50,000 message groups had messages.
Frameworks create a queue only if `GetQueueUrl` fails, which it never did, so their attributes were never set. Symfony puts stack traces in attributes, which were limited to 8 KiB.

The times are from one run, three calls each, on three nodes of 512 MB that shared six busy cores.

## Listing

A group is a type, and the list of queues was made from the statistics' list of types, which is bounded.

| Option | Verdict |
|---|---|
| Leave out the queues past the bound | A wrong answer, [mended before](bugs/sqs-list-omits-queues.md) |
| Make a group a tenant | It takes from SQS users their one way to keep a slow kind of work apart, and types from other interfaces would still stop the list |
| Seek from queue to queue in the index | The least work, but it needs a request and a gathering of its own. Not built |
| Sum the statistics by queue at each shard | Chosen. The name `*`, which no queue can have, asks for it, so no message changed |

A list takes 29 to 254 ms on an empty cluster, the first call included, 188 to 410 ms with 70,000 groups, and 293 to 350 ms with 300,000. It is one pass over each shard's types, so millions of groups would call for the third option.
A node of 0.2.0 would answer `*` with no rows, so until format 5 the old way stays.

## Existence

Sends need no creation, and a queue that is drained must not vanish. So a use has to be stored.

| Option | Verdict |
|---|---|
| Only look for jobs, or at the leaders' counters | The queue vanishes when it is drained, or at a failover |
| A row for each queue in each shard | It sees every interface. But it adds to every enqueue, and splits, backups and `DeleteQueue` must all learn of it. Not built |
| A label in the queue's policy | Chosen. Policies are already replicated, cached at each gateway, backed up and deleted |

A send does not wait for the label, or it would need the control group. `GetQueueUrl` waits for one that its own gateway is writing. At another gateway, a new queue that is drained before its label is stored is missing for that moment. A label that fails is tried again at a later use.

A producer has no right to change policies, so that exact change is allowed to it. It must not use up the operators' room, hence the bound of 5,000. Sends to 6,000 new queues left 5,004 labels, since the bound is checked against the last committed map, and `CreateQueue` still worked.

At first every mark committed a map, even a repeated or conflicting one, as the leader logs writes that change nothing in case it is deposed. So 100 calls by a producer made 100 versions.
Now a change counts as a mark only if the policy that it expects has none, and the leader refuses a mark without the log. A deposed leader's refusal does no harm, since the next use tries again.
Answering from each node's own map was not built: a stale map would confirm a mark that had been deleted.

An empty receive is no use: a worker that starts first would otherwise keep the framework from creating its queue. Uses through other interfaces have [a record of their own](bugs/sqs-drained-queue-vanishes.md).

A known queue is found in 5 to 14 ms. Finding none takes 37 to 85 ms, and 1.2 to 1.4 s beside 300,000 types.

## Attributes

Packing large attributes into the payload would have shown HTTP and Java workers an envelope. Instead headers may take what the payload leaves, so the largest job is as large as before.
Four places had counted only payloads toward a bound, and now count headers too. A schedule keeps the old limit, as it is stored in the map.

600 messages, half with an attribute of 1 MB and half with 63 KB, were sent by 48 threads. A node was killed and restarted, and all came back whole.

# SQS `ListQueues` listed no queues at a node that was cut off

**Found by** an independent, model-run test of the clients and connectors.

**Cause.** It took statistics that lacked shards for whole ones.

**Fix.** It waits for every shard, as `GetQueueAttributes` does.

Reading had also shown that it left out queues past the 50,000 or so types that statistics list. With 18,001 types of long names it answered with no queue at all. It now refuses.

**Cost.** It answers 503 while a shard has no leader, and `OverLimit` while that many types have jobs.

**Test.** `MissingShardsTest`.

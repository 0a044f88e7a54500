# SQS `ListQueues` listed no queues at a node that was cut off

**Found by** an independent, model-run test of the clients and connectors.

**Cause.** It took statistics that lacked shards for whole ones.

**Fix.** It waits for every shard, as `GetQueueAttributes` does.

**Cost.** It answers 503 while a shard has no leader.

**Test.** `MissingShardsTest.aListOfQueuesIsWholeOrRefused`.

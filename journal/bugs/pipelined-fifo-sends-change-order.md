# Pipelined sends to a new FIFO queue changed order

**Found by** an independent, model-run test of the SQS endpoint. Forty sends on one connection were delivered as 35 to 39, then 0 to 34.

**Cause.** While its map lacked the queue, the gateway asked the control group for each send. Later sends found the new map, and passed those that waited.

**Fix.** [The shard checks that the queue exists](paused-node-sends-by-old-settings.md), so a send waits for nothing. Below cluster format 6 the race remains.

**Test.** `SqsCallsTest.theShardAppliesTheQueuesPresentAttributes` covers the shard's check. No test of the project provokes the race.

# A shard that never had a job made nodes give up all their replicas

**Found by** reading, and then a seeded test: four of five nodes set their replicas aside within 50 ms.

**Cause.** After `accept-risk 0`, a shard that was forming was dropped for a fresh one. Nobody can vouch for a shard of the lost history, so each of its replicas counted as diverged, and a node sets its replicas aside together. Other shards could lose their majorities in this way.

**Fix.** Such a replica is simply deleted if it has never stored a job and its log has no entry for its shard.

**Test.** `ReturningDiskTest.aShardThatFailsToFormAfterTheLossCostsNoNodeItsReplicas`.

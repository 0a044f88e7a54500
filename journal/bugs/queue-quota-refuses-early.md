# A queue was refused for its quota while it held a quarter of it

Fixed. **Found by** an independent, model-run test. With ten shards and a quota of 5 MiB, a third of a batch of 2 MB was refused.

**Cause.** Each shard enforced its share of the quota, which was its share of the hashes. The client put up to 1 MiB of generated IDs on one shard.

**First fix.** For a queue with a quota, the Java client and the gateway spread generated IDs evenly over the shards that have a leader.
Such jobs share fewer batches, and no longer avoid a slow shard. A caller's own IDs, and jobs of very different sizes, were still refused early.

**Fix.** From cluster format 5 the shards [divide the quota as they need it](../queue-quotas.md).

**Tests.** `QueueQuotaTest.jobsWhoseIdsFallOnOneShardGetTheWholeQuota`, `QueueQuotaAcrossShardsTest`, `QueueQuotaFaultsTest`, and `EnqueuesTest.aBurstOfGeneratedIdsFillsEveryShardsShareOfAQueuesQuotaAlike`.

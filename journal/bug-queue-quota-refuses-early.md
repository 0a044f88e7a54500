# A queue was refused for its quota while it held a quarter of it

**Found by** an independent, model-run test. With ten shards and a quota of 5 MiB, a third of a batch of 2 MB was refused.

**Cause.** Each shard enforces its share of the quota, which is its share of the hashes. The client put up to 1 MiB of generated IDs on one shard.

**Fix.** For a queue with a quota, the Java client and the gateway spread generated IDs evenly over the shards that have a leader.

**Cost.** Such jobs share fewer batches, and no longer avoid a slow shard, or one whose disks are full. They travel as jobs with the caller's own IDs do.

**Open.** A caller's own IDs, or jobs of very different sizes, fall on the shards only about evenly. One shard then refuses while others have room, which matters where a share holds few jobs.
Letting a shard go by the others' last reports was considered: each could then fill the whole quota at once. An exact answer needs shards to lend each other room, through their logs, and across splits and failovers. That was not built.

**Tests.** `EnqueuesTest.aBurstOfGeneratedIdsFillsEveryShardsShareOfAQueuesQuotaAlike`. For what is open, `QueueQuotaTest.jobsWhoseIdsFallOnOneShardGetTheWholeQuota`, expected to fail.

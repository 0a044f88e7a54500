# A quota that is set beside a silent shard stops the queue's enqueues (K52, open)

**Found by** reading. A simulated cluster shows it: once the quota is lowered, a job for a healthy shard is answered `unknown`.

**Cause.** A first or lower quota voids every allowance, and [a division needs every shard](../queue-quotas.md).

**Why no fix keeps the new quota.** Take two clusters that differ only in the silent shard. In one it is empty, and in the other it holds more than the new quota, as it may under none or a higher one.
A healthy shard cannot tell them apart. Saving the job passes the quota in the second, and refusing it is wrong in the first. Only `unknown` is right in both.

| Option, weighed on paper | Against it |
|---|---|
| Count the silent shard at its last allowance | Only that shard logs it. It would help a quota that is lowered a little, and never a first one |
| Keep the old quota until every shard has answered | Enqueues would go on. But a quota that is set to stop a flood during an outage would do nothing |

**Tried.** A shard whose request went unanswered took a quarter of its even share. That saved the job in both clusters, so `norIsItPassedIfTheSilentShardHoldsMore` failed, and it was undone.

**Tried next.** Each shard kept its allowance less the whole cut, which needs no word from any other. On three shards a quota that was lowered by a tenth then took jobs, and no quota test broke. One that was halved still took none.
It was undone. It helps only a cut below one shard's share, and never a first quota. And by reading, a shard that had missed a time without any quota would use an allowance that no longer bounds the others.

**Test.** `QueueQuotaAcrossShardsTest.aQuotaThatIsLoweredBesideASilentShardStopsNoOther` is expected to fail.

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

**Fixed for a lowered quota.** The first option was rejected too soon. The silent shard's allowance need not be known: it is at most the former quota less the others' allowances.
So the shards that answer can bear the whole cut *together*, where the last attempt had each bear it alone. Each reports its void allowance (a `Surrender`) to the first pass that counts it, and to no other.
A pass that is incomplete after 300 ms shares what those leave. As only one pass ever has a surrender, that needs no single owner, so the shard after the queue's home does it if the home is the silent one. Nothing new is stored.

On three shards a quota that was halved now takes jobs up to within 4% of it, whichever shard is silent, and with that shard's allowance used. A second cut first failed, as the home's pass for the earlier quota lasted 2 s, and was not replaced.

**What is left.** A first quota, and a cut to less than the silent shard may hold, are the case above, in which only `unknown` is right. A surrender is also lost with its pass, as in a failover at that moment.

**Two silent neighbours** undo that fix too, as nobody runs a pass when the home and the shard after it are both silent. That is no rare pair: when two of five real nodes were frozen, the silent shards lay side by side.
Of 40 nearly empty queues that were cut from 4 to 3 MB, 13 took no job. Their names hashed to the silent range, short of its end. The other 27 went on. A later shard could perhaps stand in, which has not been tried.

**Tests.** `QueueQuotaAcrossShardsTest.aQuotaThatIsLoweredBesideASilentShardStopsNoOther` and the one after it. `norDoesAFirstQuota` and `norIfThoseAreTheQueuesHomeAndItsDeputy` are expected to fail.

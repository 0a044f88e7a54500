# After a split, statistics counted the child's jobs twice for a while

Fixed. **Found by** an independent, model-run test of memory, which read 4.22 million unfinished jobs of 3.2 million just as a split ended.

**Cause.** The parent keeps the jobs that it gave away, its strays, until the map lists the child, and then removes them, 4,096 at a step. Both shards counted them meanwhile, also against a queue's quota.
A shard tallies its jobs by type and not by hash, so it learnt which were the child's only by the walk that removed them.

Only the last of these was built.

| Option | Against it |
|---|---|
| Call the shard missing until they are gone | `/v1/stats` and `status` would fail for the whole walk, after every split |
| Estimate from the share of the hashes | It could be too low, and make a queue look empty |
| The child sends its opening tallies | It serves jobs before the parent has them. It must store them in case it fails over, and its tallies of spilled jobs trail by a checkpoint |
| The parent's leader counts them after the handover | The counts are wrong until it has read every slot, and again after each failover |
| **Every replica's checkpoints count the jobs above the split's hash apart, while the child is being filled** | The handover waits for that count, and the next split for the last one's strays |

The count lies in the same rows as the tallies and changes in the same writes, so the two agree through any crash, and it needs no message. Outside a split it costs one comparison for each job.

**A trap.** The parent's strays had covered for the child between the handover and the map that lists it. Without them the total would have been too low then.
The sum now includes a child as soon as it leads, and calls a shard missing, as in a failover, while its range is not the expected one.

**Measured.** A fourth real node joined three that held 600,000 jobs, which made five splits. At 18101d19 the total read up to 779,098. With the fix all 272 readings were exact.

**What it leaves.** While a shard has strays, a spilled job that finishes leaves the cluster's total at the next checkpoint, as it does its type's row. At cluster format 4 nothing is counted apart.
A replica that comes to lead before it has finished its own count shows too many jobs until it has, and takes no part in a quota meanwhile.

**Tests.** `SplitCountsTest.eachJobIsCountedOnceAsASplitEnds` and `SplitStatsTest`.

A hung disk puts off that checkpoint, so `SplitCountsTest.theyLeaveOutAJobThatEndedJustBeforeItHung` is expected to fail.

**Closed in 0.5.0.** [A later entry](../unknown-is-an-answer.md#what-earlier-fixes-had-left) says what became of the rest, and its tests replace any that are named above as expected to fail.

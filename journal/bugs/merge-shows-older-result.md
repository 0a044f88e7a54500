# A merge could show an older job's result

**Fixed.** A job finishes in the old cluster, which keeps its record. A later job with its ID finishes in the new one, which keeps none yet. The operator then sets `keep_finished_ms` and merges a backup.
A look-up now shows the older job, where it found nothing before. 18d105af does the same.

**Cause.** The later job left no trace, so the shard is just as it would be had that job never existed.

**A failed attempt.** With `Merge.isWanted` leaving out every record, the test below passes. But a merge on real nodes then lost all 380 of a backup's results, which is [a loss](merge-doubles-finished-records.md) in every merge to spare an ID that was reused in this one order.
Merging only the records that ended after the policy was set was weighed on paper. The policy is usually set just before the merge, so that is nearly the same.

**Weighed on paper since.** The two histories can be made to differ without a trace of each job. The map would keep, for each queue, when `keep_finished_ms` was last raised, if the queue had been used by then. A merge would leave out, and count, the records that ended before that time.
A cluster that kept results from its first job, or never used the queue, then loses none. The catch is that a use reaches the map a second or two late, so the edit would first have to make each leader date its uses, as a purge does. It was not built.
Leaving out the records of every queue that the cluster has used needs nothing stored, but loses all results of a service that moved its producers first.

**Fix.** The shard leaves a coarse trace. When a job ends with no record and no tombstone, the leader logs that its queue has such ends until ten seconds from now (`UnrecordedEndsTable`). A merge leaves out the records that ended before that time.
Unlike the design above it needs nothing of the map, and so has no race with a use that is on its way there. It costs one look-up in a hash table for each end, and one row for each busy queue every ten seconds.

**Cost.** Rows are kept by 4,096 hashes of queues' names, so a queue can lose its merged results to another's ends. The merge does not count what it leaves out.

**Ends under an earlier release** left no row. The map now keeps when the cluster left such a release, and a merge leaves out the records from before then, in the queues that may have had a job by then. The backup still has them.

| Option | Against it |
|---|---|
| Spare the queues that had `keep_finished_ms` at the upgrade | It may have been set after the later job, and 0.4.0 kept no time of that |
| Each shard's first leader logs a row for all queues | An entry in every new shard too, and it cannot spare an unused queue |

So a queue that kept results all along under 0.4.0 also takes no merged record from before the upgrade. It keeps its own.

**A restore** brings no rows either, so the same could happen to a job that had ended in the backup's cluster. It now sets that time too. Backups of that same cluster are exempt, as their own tombstones hide what is outdated. Otherwise a later one would lose the results between the two.

**Test.** `RestoreAndMergeTest.aMergeShowsNoRecordOfAnIdWhoseLaterJobLeftNone`, and `norOneFromBeforeAnUpgradeInAQueueThatHadBeenUsed` on the data of 0.4.0, and `norOneFromBeforeARestoreUnlessItIsOfTheSameCluster`.

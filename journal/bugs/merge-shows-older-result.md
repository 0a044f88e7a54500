# A merge can show an older job's result

**Open.** A job finishes in the old cluster, which keeps its record. A later job with its ID finishes in the new one, which keeps none yet. The operator then sets `keep_finished_ms` and merges a backup.
A look-up now shows the older job, where it found nothing before. 18d105af does the same.

**Cause.** The later job left no trace, so the shard is just as it would be had that job never existed.

**A failed attempt.** With `Merge.isWanted` leaving out every record, the test below passes. But a merge on real nodes then lost all 380 of a backup's results, which is [a loss](merge-doubles-finished-records.md) in every merge to spare an ID that was reused in this one order.
Merging only the records that ended after the policy was set was weighed on paper. The policy is usually set just before the merge, so that is nearly the same.

**Test.** `RestoreAndMergeTest.aMergeShowsNoRecordOfAnIdWhoseLaterJobLeftNone`.

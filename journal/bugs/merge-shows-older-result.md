# A merge can show an older job's result

**Open.** A job finishes in the old cluster, which keeps its record. A later job with its ID finishes in the new one, which keeps none yet. The operator then sets `keep_finished_ms` and merges a backup.
A look-up now shows the older job, where it found nothing before. 18d105af does the same.

**Cause.** The later job left no trace, so the shard is just as it would be had that job never existed.

Both ways out were weighed on paper, and neither was built.

| Option | Cost |
|---|---|
| Merge no records | Every merge would lose the backup's results, to spare an ID that was reused in this one order |
| Merge only those that ended after the policy was set | The policy is usually set just before the merge, so that is nearly the same |

**Test.** `RestoreAndMergeTest.aMergeShowsNoRecordOfAnIdWhoseLaterJobLeftNone`.

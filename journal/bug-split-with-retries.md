# Open: a split does not end while jobs keep failing

**Found by** an independent, model-run test of 5226a23d. With 1,500,000 delayed jobs and a few thousand failures, no split had ended 150 s after a node joined.

**Cause.** `Sequences.changedSince` sends far more statuses again than have changed.

**Fix, set aside.** With 5adcfa88 both splits ended in 28 s, at 1 to 8 MB of heap for each replica. It and its tests, `ChangedStatusesTest` and `StatusHistoryTest`, are [not in the tree](fixes-set-aside.md). No test shows the bug today.

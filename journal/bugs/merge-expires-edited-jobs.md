# A merge expired jobs by the backup's policy, if they were edited there

**Found by** an independent, model-run test of the fix for [merge-expires-live-jobs](merge-expires-live-jobs.md).

**How it showed.** After the first backup, 50 jobs got a `run_again` in the old cluster, and expired there. In the new one they waited with a day's expiry. After the merge all 50 were dead as `expired`.

**Cause.** An edited or redriven copy is a later stage, so `Merger.take` put its letter in the waiting job's place.

**Fix.** An expired letter that takes an unfinished job's place arrives as a waiting job. If it is overdue here too, it expires by itself.

**Still open.** A job with an order key still arrives as a letter. Bringing it back was tried, and put it at the end of its line. A letter whose payload a later job has replaced stays dead too.

**Tests.** In `MergeTest`: `norIfItHadChangedThere`. Expected to fail: `norIfItHasAnOrderKey`.

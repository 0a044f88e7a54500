# A merge expired jobs by the backup's policy, if they were edited there

**Found by** an independent, model-run test of the fix for [merge-expires-live-jobs](merge-expires-live-jobs.md).

**How it showed.** After the first backup, 50 jobs got a `run_again` in the old cluster, and expired there. In the new one they waited with a day's expiry. After the merge all 50 were dead as `expired`.

**Cause.** An edited or redriven copy is a later stage, so `Merger.take` put its letter in the waiting job's place.

**Fix.** An expired letter that takes an unfinished job's place arrives as a waiting job. If it is overdue here too, it expires by itself.

**What that left.** A job with an order key still arrived as a letter, since bringing it back put it at the end of its line. Now the job here simply stays. An ordered job can be redriven but never edited, so it has the payload already. A letter whose payload a later job has replaced stays dead, as it must.

**Tests.** In `MergeTest`: `norIfItHadChangedThere` and `norIfItHasAnOrderKey`. The second used to edit its ordered job, which a shard refuses, so it could never have passed. It now redrives it, and failed before the fix.

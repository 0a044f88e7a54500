# A merge expired the cluster's jobs by the backup's policy

**Found by** an independent, model-run test of the plan for a disaster.

**How it showed.** After a restore, `expires_in_ms` was raised from 40 s to a day. The old cluster's copies expired, and its backup was merged. All 50 waiting jobs died as `expired`.

**Cause.** `Lifecycle.isFurther` took an expiry elsewhere for a later stage of any job that had not begun.

**Fix.** That rule is gone. A job that is overdue here expires by itself.

**Test.** `MergeTest.aJobDoesNotExpireByAnotherClustersPolicy`.

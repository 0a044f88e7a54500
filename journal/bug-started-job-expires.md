# Expiry: late starts of limited jobs, and a begun job that expires (open)

**Found by** reading, after `chaos` seed 385413 and a model-run test had seen jobs start about 0.6 s after their expiry.

**Fixed.** A dispatcher checks the expiry when it sends a job, but one under a `concurrency` starts only once its lease is recorded, which a failover puts off. The shard now refuses to record it past the deadline.
`ExpiryTest.aLimitedJobWhoseLeaseComesToBeRecordedTooLateNeverStarts` shows it. The late jobs that were seen had no limit, so this does not explain them.

**Open.** A job that was begun, and is cut short past its deadline at no cost in attempts, becomes an `expired` dead letter, half done. It can be redriven.
The shard cannot tell it from a job that went down with a connection, which must expire. A worker's own renewal would prove a start, but not for a job that is cut short before its first, and [expiry.md](expiry.md) chose the rule that users can see.
No code was tried. `ExpiryTest.aJobThatItsWorkerHadBegunRunsAgainThoughItsDeadlineHasPassed` is expected to fail.

# After a restart, running jobs counted as waiting

**Found by** an independent, model-run test of the connectors. 30 jobs were leased for an hour. After a rolling restart the statistics said that 30 waited for lack of workers, and SQS that 30 were visible.

**Cause.** Only dispatchers counted running jobs, and a recorded lease outlives its dispatcher.

**Fix.** Leaders report each type's recorded leases, which they already tally, and `running` is the larger of the two counts. That is exact at rest. Under load it may lack the jobs that began in the last second.
The metrics [needed another count](metrics-forget-running-jobs.md).

**Cost.** A few bytes for each type with a long lease, in a field that older programs skip.

**Test.** `RestartedStatsTest.theStatisticsAndSqsCountThemAsRunning`.

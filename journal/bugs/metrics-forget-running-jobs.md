# `tidewater_jobs_running` lacked the leases that outlived their dispatcher

**Found** while fixing [stats-forget-running-jobs](stats-forget-running-jobs.md).

**Cause.** Only dispatchers counted. The statistics take the larger of two counts, but a scrape is one node's share, and shares are summed.

**Fix.** The two counts no longer overlap: a node reports the recorded leases of the shards that it leads, and its dispatcher's unrecorded ones.

**Cost.** A dispatcher walks its leases for each request for statistics.

**Test.** `RestartedStatsTest.theMetricsCountEachLeaseOnce`.

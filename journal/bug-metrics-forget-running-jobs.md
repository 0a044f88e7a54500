# `tidewater_jobs_running` lacks the leases that outlived their dispatcher

**Open.** It is what is left of [stats-forget-running-jobs](bug-stats-forget-running-jobs.md).

The statistics take the larger of two counts, one from leaders and one from dispatchers. A scrape is one node's share, and shares are summed, so that does not carry over.
It needs a count that does not overlap: dispatchers would report only the leases that are not yet on record, and leaders the rest. That has not been built.

**Test.** `RestartedStatsTest.soDoTheMetrics`, which is expected to fail.

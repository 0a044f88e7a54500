# A lease of another cluster could move a job to a dead-letter queue

**Found by** reading, after [the same mistake in completions](old-lease-completes-new-job.md). Only a test has shown it, as a gateway moves only what it has just leased.

**Cause.** A move knew its job by the key alone, and every cluster numbers its jobs from 1.

**Fix.** A lease with another cluster's mark moves nothing. It costs nothing.

**Test.** `MoveTest.anotherClustersLeaseMovesNoJobThatHasItsKey`.

# A lease of a lost cluster completed another job of the restored one

**Found by** an independent, model-run test of the operator's tools. A worker outlived its cluster, and a backup was restored at the same addresses. A new job with the same ID was completed before any worker had it.

**Cause.** A late completion is honoured by the job's key, and every cluster numbers its jobs from 1.

**Fix.** From cluster format 4 a lease carries 27 bits of its cluster's ID, and any other cluster calls it stale.

**Rejected.** Starting each cluster at random numbers, as a shard does after an accepted loss. There are only 254 such starts, so a salvage would then meet its own shard's old numbers once in 254 losses.

**Fixed later.** A lease that was issued below format 4, or that a Java client of 0.2.0 returns, has no mark. It now counts [only if its dispatcher or the log knows its ID](../self-raising-format.md#leases-with-no-mark). The test is `StaleTest.norDoesOneFromBeforeLeasesWereMarked`.

**Cost.** About eight bytes wherever a lease is sent.

**Tests.** `StaleTest.anotherClustersLeaseCompletesNoJobThatHasItsKey` and `aClientThatDropsTheClustersMarkKeepsItsLease`.

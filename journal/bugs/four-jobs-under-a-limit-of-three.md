# Four jobs ran under a concurrency of three

**Found by** `chaos` at a8bcca3, as a queue moved back to a restarted node (K16). It was [taken for a false alarm](../outside-check.md), without proof.

**Cause.** The record is gone, but it need not have been one. That commit's manual says that the jobs of a lost dispatcher did not count at its successor, and that its permits were free again after 3 s.

**Fix.** a28be7f, later that day, replaced that design. A limited job now starts only once its shard has its lease, and each new epoch counts those.

**Test.** `LimitFailoverTest.aConcurrencyIsKeptAsItsQueueMovesBackToARestartedNode` plays the fault, with jobs of 50 ms to 3 s and outages of 0.5 to 12 s. On 60 seeds the peak was always three. It was not run at a8bcca3.

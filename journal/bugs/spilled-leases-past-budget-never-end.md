# Spilled leases beyond the relay's budget showed as leased after their end

Fixed. **Found by** reading, after [an earlier fix](paused-orphan-lease-never-ends.md).

**How it showed.** In the simulator, 6,000 jobs were leased, paused and spilled, and the node restarted. After every lease had run out, 3,697 still counted as leased.

**Cause.** A new leader learnt of spilled leases only from `LeftLeases`, which reads as many as it has room for.

**Fix.** `Expiry` walks through all of them, at its own pace. It keeps a time for each block of jobs, and so needs no budget.

**Cost,** not measured. After a restart the index does not say which spilled statuses are leases, so a new leader reads those of delayed jobs too.

**The list of workers** still had only the leases that `LeftLeases` had room for: 2,048 of 6,000 (K21). The rest are now counted by type in `LeaseTallies`, as bitmaps of their numbers, and the walk of `Expiry` brings the spilled ones. `StaleCountsTest.theListOfWorkersHasThemAllUntilThen` shows it. A shard still tells a dispatcher of 4,096 types at most.

**Test.** `StaleCountsTest.aNewLeaderEndsMoreSpilledLeasesThanItsRelayHasRoomFor`.

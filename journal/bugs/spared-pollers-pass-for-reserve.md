# Broken pollers' idle slots pass for the reserve

**Open.** **Found by** an independent, model-run test of the scheduling fixes.

**How it shows.** Two of 16 pollers fail every job at once, and a type turns slow. It takes all the sound ones, and the healthy type's jobs fail at the other two. On 0.3.0 they took 22 s at the median.

**Cause.** `PoolSlots.free` counts every waiting poll, and a broken poller is always waiting.

**Written, but not tested or kept.** Adding the slots of such pollers to the reserve. It needs a verdict on each poller, and [that was undone](worker-fails-one-type.md).

**Test.** `FailedTypesTest.aSlowTypeLeavesAReserveBesideThePollersThatFailTheOthers`, which is expected to fail.

# Open: a long lease that has ended still holds up limited jobs

**Found by** the design of [the horizon](limits.md#a-shard-without-a-majority).

**How it shows.** One limited job had a lease of 12 hours, and finished. If a shard loses its majority within those hours, the queue's limited jobs wait for that shard or for the rest of the time.

**Cause.** A horizon only rises.

**Weighed, not built.** Each shard would log a lower horizon of its own, down to its longest open lease, and once all had, the issuer would lower the common one. Grants and raises that are still in flight carry no
number by which to refuse them afterwards, so either could put one horizon back without the other, and a limit would be passed. Both messages and the stored `Fence` need such a number first.

**Test.** `SilentShardLimitTest.aLongLeaseThatHasEndedHoldsUpNoOtherShard`, expected to fail.

# `node remove` let a node go in the middle of its salvage

**Found by** an independent, model-run test of the operator's tools. With one copy, a node lost its index and was removed as it started. It left within seconds, with about 155,000 jobs still in `damaged/`, and a removed node never starts again.

**Cause.** The control group removed a member once the map listed no replica on it. It knew nothing of set-aside files.

**Fix.** Each heartbeat says of how many shards the node has a replica or set-aside files. A member is removed only when it reports none, or has been silent for 30 s. `node list` and `drain --wait` count the same. That also covers three copies, where a node salvages after an accepted loss or waits to hear whether it must.

**Cost.** A removal takes up to a heartbeat longer, and waits while a shard that the node has left has no leader.

**Tests.** `SalvageAndMembershipTest.theNodeIsRemovedOnlyAfterwards` and `ReturningDiskTest.itsNodeIsRemovedOnlyOnceItsJobsAreBack`.

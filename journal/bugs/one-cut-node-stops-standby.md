# One node of a standby that cannot reach the primary stops its shards

**Open.** **Found by** an independent, model-run test of the standby, on real nodes.

**How it shows.** One of three nodes loses its link to the primary, and keeps those to its peers. The shards that it leads stop following for as long as that lasts, and `mirror status` says so. If it leads the control group, all do once the primary's settings change.
A promotion used to lose the jobs since the cut. It is [now refused](promotion-chooses-loss.md). Stopping the node gets the standby going.

**Cause.** Only leaders reach for the primary, and failed pulls make none give up its lead.

**Not tried.** Control could move the lead by a shard's `CopyProgress`, but that would be one more planner of leaders, and does not help the control group. Having `PrimaryClient` go through a peer would serve both.

**Test.** `PromotionTest.aStandbyFollowsThoughOneOfItsNodesCannotReachThePrimary`, expected to fail.

# A split made a standby follow past a loss, and drop the only copies of jobs

**Found by** an independent, model-run test of the standby, on real nodes.

**How it showed.** The primary accepted the loss of 600 jobs that the standby had, and the standby stopped following. The primary then split its shards. The standby split too and followed again, and 234 and 229 of the 600 were gone.

**Cause.** A split's child has its parent's seal and an epoch of 0, so it hides the parent's loss. Control split a standby's shard whenever the primary's map had more.

**Fix.** The primary looks for a fork before it looks at the range. A standby's shard splits only once the shard that it copies has told it to. A child's own loss, before the standby has pulled from it, leaves all that the standby has or changes the seal.

**Test.** `PromotionTest.aSplitDoesNotMakeAStandbyFollowPastALoss`.

**Cost.** A standby's split begins up to a heartbeat later. A primary on 0.5.0 still names the range first, so it needs the upgrade too.

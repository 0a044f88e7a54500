# A standby's salvage waits for the promotion, and then brings back old jobs

**Open.** **Found by** an independent, model-run test of the standby, on real nodes.

**How it shows.** A standby accepts a loss, and follows again. Its set-aside files stay, and `status` shows a salvage at 0. After the promotion it has thousands of salvaged dead letters of jobs that the primary had completed.

**Cause.** A standby refuses a salvage's requests, and nothing releases the files once it has a later snapshot.

**Not tried.** A shard with a snapshot from after its loss could confirm the salvage's jobs without saving them. That needs proof that the primary has accepted no loss meanwhile, as the files would then have the only copies.

**Test.** `PromotionTest.aStandbyThatHasCopiedAllAgainDropsItsSetAsideFiles`, expected to fail.

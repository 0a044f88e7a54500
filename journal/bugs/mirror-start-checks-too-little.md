# `mirror start` took wrong addresses, and a former primary

**Found by** an independent, model-run test of the standby, on real nodes.

**How it showed.** A standby that was given an address at which nothing listened said that it was 737 ms behind, exited 0, and stopped following. A former primary that had drained became a standby, and dropped the results that only it had.

**Cause.** The command awaited only a state that a standby has already. It took a cluster with no unfinished or dead job for a new one.

**Fix.** New addresses count as untried until control has asked them, and the command puts the old ones back if that fails. A cluster is refused if it keeps finished jobs, or if its shards know of a standby.

**Tests.** `MirrorCommandTest.aPrimaryThatReturnsIsClosedAndItsLastJobsAreMerged` and `PromotionTest.aFormerPrimaryIsNeverAStandby`.

**Cost.** A standby's addresses cannot be changed while the primary is down. Shards forget a standby after seven days.

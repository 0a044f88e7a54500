# After a salvage, a promoted cluster was "being promoted" for ever

**Found by** an independent, model-run test of the standby, on real nodes.

**How it showed.** A promoted cluster lost its index, and was salvaged. From then on `status` exited 1. The salvage also made dead letters of the mirror's staged changes.

**Cause.** `MirrorStatus` wanted a row from every shard that says when it was opened, and one that starts again empty has none. The salvage took a staged change for a job's later payload.

**Fix.** In a promoted cluster a shard with a leader and no such row is its own. The salvage passes over staged changes.

**Test.** `PromotionTest.aPromotedClusterWhoseShardsHaveStartedAgainIsStillPromoted`.

**Cost.** None.

# With a standby's node down, a split stopped it, and a promotion closed both clusters

**Found by** an independent, model-run test of the standby, on real nodes.

**How it showed.** One of the standby's three nodes was down when the primary split its shards. None of 1,000 later jobs came in 50 s. A promotion then closed the primary, and never ended. An operator who opened the primary by hand saw it closed again, and lost 500 jobs.

**Cause.** A child needed three live nodes, and an unsplit shard gets no page. The promotion closed first and checked afterwards, and there was no way back.

**Fix.** With too few nodes up, a standby's child gets its parent's nodes, and begins once a majority of them vote. Each entry is then on two disks, as in any shard with a node down. If no nodes can take it, that is a trouble.
A promotion closes nothing until the ranges are the same. `mirror abandon` gives one up, and so does opening the primary by hand.

**Tests.** `PromotionTest.aStandbySplitsAndIsPromotedWithANodeDown` and its four tests of giving up, and `AbandonedPromotionTest`, which audits the next promotion under load.

**Cost.** Until the absent node has returned, such a child needs both of its voters.

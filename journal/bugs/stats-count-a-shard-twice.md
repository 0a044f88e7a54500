# A node that woke from a pause counted its shards' jobs twice

**Found by** an independent, model-run test in a browser, which saw 41,100 waiting jobs of 24,600, and "all well".

**Cause** (from reading). A leader that has not yet heard of its successor reports its types too, and types are summed before anyone knows who leads.

**Fix.** A shard that two nodes claim to lead counts as missing, so the statistics are asked for again, or are marked as partial.

**Cost.** They wait until the old leader has stepped down.

**Test.** `FiguresTest.aShardThatTwoNodesClaimToLeadIsNotCountedAsWhole`.

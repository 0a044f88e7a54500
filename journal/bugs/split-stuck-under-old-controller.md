# Under a control leader of 5226a23d, a split can leave its range unserved

**Found by** an independent, model-run attempt to break 5f3c7c83, which caused it.

**How it shows.** Three old nodes had once had an `accept-risk`, and three new ones joined. The new shards' leader was killed as the range was handed over. A minute after it was back, 31 of 100 enqueues were saved. No job was lost, and upgrading the old nodes ended it.

**Cause.** After any accepted loss, a child whose leader changes asks for a fresh start, through a field that 5226a23d ignores.

**Fixed,** since [nothing serves below format 4](../self-raising-format.md), which 5226a23d cannot read. The tests are `FormatTest.nothingServesOrRaisesAnOlderClusterWithoutSuchAMajority` and `aNodeThatIsTooOldIsToldWhy`.

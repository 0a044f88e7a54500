# Limited jobs stop while half of the hashes have no majority

**Known from the design.** Open, by decision.

**How it shows.** Four of seven nodes are lost, and shards with 42% of the hashes keep a majority. From 40 to 50 s later they start 37 jobs if the queue has no limit, and none under a `concurrency`.

**Cause.** A limited lease must end before a [horizon](../../docs/internals/dispatch.md#horizons), which only shards with over half of the hashes can move.

**Why it is kept.** The shards that are left cannot tell dead nodes from a partition, and two sides of a partition cannot both keep one limit. The limit wins over the promise of a prompt start.

**Test.** `MostShardsLostTest.jobsUnderAConcurrencyGoOn` is expected to fail. `jobsWithNoLimitGoOn` passes after the same loss.

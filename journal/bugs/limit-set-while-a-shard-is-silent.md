# A concurrency that is set while a shard is silent did not count that shard's leases

**Fixed.** It was what remained of [silent-shard-forgets-late-limited-lease](silent-shard-forgets-late-limited-lease.md), and was found while fixing that.

**How it shows.** A job is leased with no concurrency, its shard loses its majority, and a concurrency of 1 is set. A second job starts while the first lease is open.
By the code, the same holds if the shard falls silent just after the limit is set, before most shards have logged a horizon for the lease.

**Cause.** No other shard knows of the lease, so no horizon covers it, and the silent shard counts as empty.

**What was tried.** A shard now asks for a horizon as soon as it learns of the limit, which a silent one cannot do. Two ways to close the rest were considered, and neither was built:

- Keep a horizon for every lease. Then unlimited jobs would depend on other shards.
- Give out no slot until every shard has been counted once since the limit was set. That needs a record of that count in the map, and a new limit would stop its jobs for as long as any shard is silent.

A silent shard may be alive beyond a partition, where it does not hear of the limit and goes on granting leases. So the others either start nothing until it returns, or risk passing the limit.

**Fix.** They go on, but the limit is [not confirmed](../edits-in-force.md) until every shard has it and has its open leases under a horizon.

**Test.** `SilentShardLimitTest.aLimitIsNotConfirmedUntilItCountsTheLeasesOfEveryShard`.

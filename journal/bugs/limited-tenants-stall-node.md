# A backlog of 200 limited tenants in 100 types drains at 19 jobs a second

**Open.** **Found by** an independent, model-run test of tenants' limits, on real nodes.

**How it shows.** Three nodes of 1 GB hold 200,000 small jobs in 100 types, of 200 tenants that each have a `concurrency` of 5. Beside idle workers, 929 were done in 48 s, against 125,337 with no limits. Jobs of another, empty queue waited up to 1.9 s, against 0.3 s. Tenants with no limit in the same queue stall too.

**Cause,** by stack samples and reading. A limited tenant has a lane in each type, and their records may take a tenth of dispatch memory. Past that, each lane that a shard names sweeps the records for room (`Intake.noteWaiting`, `Catalog.makeRoom`, `TypeEviction.sweep`), and fails or evicts another. Either has the shards list all lanes again, so the dispatcher does little else.

**Not tried.** Listing only as many lanes as there is room for, from where the last listing stopped.

**Test.** `ManyTenantLanesTest.soTheyDoInMany`, expected to fail. Computing takes no simulated time, so the jobs drain there as fast as ever, and the test counts the work instead. With 2,000 lanes, shards named 43,393 while 432 jobs started. With 200 lanes, or no limits, they named none, and those tests pass.

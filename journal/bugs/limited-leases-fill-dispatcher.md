# Thousands of leases under a concurrency stopped other queues

**Found by** following a lead from a model's reading, on a real node.

**How it showed.** A dispatcher had 4 MB, and a queue a `concurrency` of 100,000. Pollers took about 15,000 of its jobs for an hour. No job of another queue was then offered, large or small.

**Cause.** A dispatcher [hands pollers' leases back](sqs-in-flight-stops-other-queues.md) when they crowd its memory, but kept those that a limit counts there. Nothing else bounded them.

**Fix.** It hands these back too. They keep their slots until the issuer has counted them at their shards, as after a dispatcher's loss. The older half leaves at once, so counts are rare.
A shard looks at only 1,024 leases for each answer, in turn, and takes the others to be open still.

**Cost.** With more than that on a shard, the slot of a lease that was handed back comes free some answers later.

**Not taken.** Starting no limited job while leases take half of the memory stops the other limited queues. Handing back one lease at a time made nearly every new lease begin a new count.

**Tests.** `ManyLeasesTest.soDoThoseUnderAConcurrency` and `aConcurrencyCountsTheLeasesThatDoNotFitInTheDispatcher`, which were expected to fail.

# A lease that began before its concurrency was not counted once its shard was silent

**Found by** an independent, model-run attempt to break the [reviews of horizons](horizon-outlasts-its-lease.md).

**How it showed.** Each of 24 queues had a job on a lease of 15 minutes, and then got a concurrency of 1. With two of five nodes killed, 4 started a second job.
Where the concurrency was there first, and was lifted for 30 s, 5 did. That form was never released.

**Cause.** A silent shard counts as empty once its horizon has passed. Only a lease that was granted under a concurrency raised the horizon, though a count finds the others too.
And a review kept the horizon only for types that had a concurrency at that moment.

**Fix.** A review keeps the horizon for every open lease of the queue. A shard's leader has it raised past the open leases of limited types when it starts, when the set of those types changes,
and when it first records a lease that began without a limit. An extension of such a lease waits for the horizon like any other.

**Rejected.** Raising the horizon as part of a count. There is none until a job waits for the limit, and by then the shard may be silent.

**Cost.** A distant horizon stays up for the long leases of the queue's unlimited types too. A lease that began before its limit is renewed only where shards with over half of the hashes are up.
If any type has a concurrency, a leader looks through its jobs in memory and its leases on disk once when it starts, and once for each change of the limited types. None of this was timed.

**What remains.** [A concurrency that is set while a shard is silent](limit-set-while-a-shard-is-silent.md).

**Test.** In `SilentShardLimitTest`, these failed before: `soDoesOneWhoseLimitWasLiftedForAWhile`, `soDoesOneThatBeganBeforeItsLimit`, and the second case of `aShardThatIsCutOffKeepsItsSlotUntilItsLeaseEndsAndCannotRenewIt`.

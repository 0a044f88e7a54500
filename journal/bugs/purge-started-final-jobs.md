# A purge started the final jobs that it was to cancel

**Found by** an independent, model-run test of batches and chains on real nodes.

**How it showed.** A purge of one tenant's 2,000 final jobs and their parts ran 46 of the final jobs, and left 50 as dead letters, with no fault.

**Cause.** A purge goes shard by shard. Each purged part was counted as cancelled at once, which ended the wait of a final job on a shard that the purge had yet to reach.

**Fix.** A purged part's debt has what the purge selects, and the [roll call](../roll-calls.md) brings that to its batch. A final job among that is left for the purge, and becomes a dead letter if none comes within an hour. A purge by keys now sends each shard all its keys.

**Test.** `RollCallTest.aFinalJobWaitsForThePurgeThatSelectsIt`, `BatchHistoriesTest`.

**Cost.** Some tens of bytes for each purged part, until it is counted. A purge by keys from 0.5.0's Java client or program sends each shard only its own, and is not covered.

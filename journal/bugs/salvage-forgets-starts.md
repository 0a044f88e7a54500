# After a salvage, a rate began afresh

**Closed** by [salvaging one copy like three](../one-copy-like-three.md). Not mended, but made a limit: a salvage now keeps no last start, and `accept-risk` says so. The rest of this page is from before that.

Fixed, unless the old index cannot be read. **Found by** the [reference model](../reference-model.md), once a [review](../checks-reviewed.md) had asked why its check of rates skipped the second after a salvage.

**How it showed.** With one copy and a rate of 1, two jobs started 0.4 s apart, around the loss of the index. At one job in 20 s, the second started about 20 s early. It was shown only in simulated nodes.

**Cause.** A shard's fences say that starts have been handed out lately, and when each slow rate had its last. A salvage dropped them, so the issuer took the queue for one that had been idle.

**Fix.** `OldFences` reads them from the old index and log, and the shard logs them as it opens again, as a split's child does. Nothing new is stored.

**Cost.** Jobs under a rate wait after a salvage as they do after a restart.

**Tests.** `SalvagedRateTest`, whose five cases failed before, and the script `rate-through-salvage.txt`.

**Open.** A slow rate's last start is still lost if it has left the log and the index cannot be read. That rate's next job then starts early, once. `SalvagedRateTest.soItDoesIfThatCannotBeRead` is expected to fail.
The shard could take the salvage itself for a start of every slow rate. That needs a new stored field, and would hold a daily job back for a day even if it had never run. It was not built.

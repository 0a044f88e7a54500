# A purge of very many running limited jobs stalls or stops a node

**Found by** running [an earlier mass purge](mass-purge-of-limited-jobs.md) again with 40,000 jobs on three nodes. It took 16.6 s, and another queue's enqueue 4.5 s.
In the simulator, with a quota of 16 MB and 20,000 jobs, the leader stops, as it proposes an entry that is too large.

**Cause.** A queue's kept slots are one list, which each change copies and each entry logs whole.

**Tried.** Logging only the slots that are kept or freed. The tests below passed, and in one run the purge took 5.1 s and the other enqueue 0.28 s. It was left out, as the simulator had not been run to its end on it.

**Since aa5273c6 it needs no limit.** Slots are now kept for unlimited jobs too, and the work is quadratic in the number of types. In an independent, model-run test, a purge of 3,000 leased jobs of 3,000 types took 6 to 18 s, and held another queue's enqueues for 2 to 15 s. Before, it took half a second at most.

**Fix.** A removed job stays in [a state of its own](../job-lifecycle.md#removed-jobs-that-still-run), so each costs one status. A cluster that is held at format 4 still writes the list.

**Tests.** `MassPurgeTest.norForEachReport` and `moreSlotsThanFitInAnEntryOutlastSplitsAndARestart` failed before.

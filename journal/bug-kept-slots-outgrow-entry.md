# A purge of very many running limited jobs stalls or stops a node

**Open. Found by** running [an earlier mass purge](bug-mass-purge-of-limited-jobs.md) again with 40,000 jobs on three nodes. It took 16.6 s, and another queue's enqueue 4.5 s.
In the simulator, with a quota of 16 MB and 20,000 jobs, the leader stops, as it proposes an entry that is too large.

**Cause.** A queue's kept slots are one list, which each change copies and each entry logs whole.

**Not built.** Logging only the slots that are kept or freed.

**Tests.** `MassPurgeTest.norForEachReport` and `moreSlotsThanFitInAnEntryOutlastSplitsAndARestart`, which are expected to fail.

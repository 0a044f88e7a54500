# With `remember_ms`, an empty queue stayed at its quota

**Found by** an independent, model-run test. With no job left, every enqueue was refused until the remembered IDs expired.

**Cause.** A queue's quota summed `Tally.bytes`, which includes the stand-ins of remembered IDs.

**Fix.** From cluster format 4 a stand-in has a mark, and each type's tally keeps the bytes of those apart. The quota leaves them out. They still count against the node's disk, and in a type's `bytes`.
Stand-ins from before `raise-format` lack the mark. Where any queue has a quota, each leader walks its stand-ins once and marks those.

**Cost.** One more status is written for each such ID, and each new leader reads the shard's stand-ins once more.

**Wrong guesses.** Summing without a mark would go wrong as the old ones expire. Leaving out types with no jobs would be undone by one delayed job.

**Tests.** `QueueQuotaTest.rememberedIdsDoNotFillAQueuesQuota`, `jobsGetTheWholeQuotaBesideRememberedIdsThatWereSpilled`, `idsRememberedBeforeFormatFourDoNotFillAQueuesQuota` and `spilledIdsFromBeforeFormatFourLeaveTheQuotaAndAreStillRemembered`.

# With `remember_ms`, an empty queue stayed at its quota

**Found by** an independent, model-run test. With no job left, every enqueue was refused until the remembered IDs expired.

**Cause.** A queue's quota summed `Tally.bytes`, which includes the stand-ins of remembered IDs.

**Fix.** From cluster format 4 a stand-in has a mark, and each type's tally keeps the bytes of those apart. The quota leaves them out. They still count against the node's disk, and in a type's `bytes`.

**What it leaves.** IDs that were remembered before `raise-format` count until they expire. The stored sums lack them, and their share cannot be worked out, as IDs differ in length.
A recount would read every status at a start. Summing without a mark would go wrong as the old ones expire. Leaving out types with no jobs would be undone by one delayed job.

**Tests.** `QueueQuotaTest.rememberedIdsDoNotFillAQueuesQuota` and `jobsGetTheWholeQuotaBesideRememberedIdsThatWereSpilled`. For what is left, `idsRememberedBeforeFormatFourDoNotFillAQueuesQuota`, expected to fail.

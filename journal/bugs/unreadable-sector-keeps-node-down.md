# One unreadable sector kept a node from starting

**Found by** an independent, model-run test of storage, with the sector in a spare file of the log.

**Cause.** Recovery read each file whole, and let the error end the start.

**Fix.** Recovery reads with [`Sectors`](failed-read-erases-jobs.md), so a sector that stays unreadable is damage like any other. Zeros cannot pass for a torn write, since the mark of what was synced is [exact with one copy](damage-taken-for-torn-write.md).
A failed read of the index ends the node's life, and counts as damage if the next life meets it too. With over 64 bad blocks in one read the node still stops, and names the file.

**Tests.** `FailingReadsTest`, for the log and spill files. The index's part has none, as the simulated disk has no RocksDB.

# An unreadable sector in a control file kept a node down

**Found by** an independent, model-run test of storage.

**How it showed.** The first block of `control/map` or `control/time` gave EIO. Every start ended with `Input/output error`.

**Cause.** `StoredFile` took only a bad checksum for damage. [The fix for the log's files](unreadable-sector-keeps-node-down.md) had missed these.

**Fix.** It reads with `Sectors`, so a block that stays unreadable is damage, and any other failure names the file. That covers all five control files.

**Test.** `BadSectorTest`.

# One failed read destroyed intact jobs

**Found by** an independent, model-run test of storage. With one copy, one `EIO` in a spill cost 1,556 jobs.

**Cause.** A read that failed counted as damage to all that it covered. The spill wrote zeros in their place, and the log reused the only good copy. Compaction did the same, and so did [salvage](salvage-skips-failed-read.md).

**Fix.** `Sectors` reads again block by block. A reader whose source then goes gives a block up only after eight failures, between which the disk has synced a write and read another part of the file. Anything else stops the node.
A job that some other read marked as damaged is read again, and runs if it is whole.

Stopping at every failed read was the first plan. One bad sector in a spill file would then have stopped the node at each compaction, for good.

**Cost.** With one copy, a disk that fails reads during a spill stops the node. A sector that becomes readable again after it was given up still costs the jobs in its 4 KB.

**Tests.** `FailingReadsTest`.

# After two accepted losses, a returning disk brought back finished jobs

**Found by** an independent, model-run attempt to break [the salvage of returning disks](returning-disk-is-erased.md). 1,510 of 2,000 completed jobs ran again. 5226a23d erased such a disk.

**Cause.** A shard records how much it kept through a loss, so that a salvage can tell a job that finished from one that was lost. It had room for one such record, and the second loss replaced the first.

**Fix.** It keeps one for each loss, a few bytes each. Below cluster format 4 there is none, and such a disk's finished jobs run again.

**Test.** `SalvageTest.norDoesADiskThatWasAwayThroughTwoLosses`.

**Since then** the record of what survived has given way to [salvaged dead letters](../salvaged-dead-letters.md).

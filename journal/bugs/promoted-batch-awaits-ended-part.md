# After a forced promotion, a batch could await a part that had ended

**Found by** the standby's author from reading, and shown by an independent, model-run test.

**How it showed.** The standby's copy of a final job's shard fell behind, while the parts completed. A backup of the primary began, and the region was then lost. The promoted cluster had neither the parts nor their counts, so the final job did not run, though all were saved before the lag.

**Cause.** A part's end stayed until the standby had its count. That wait cost so much that it was given up once a backup had waited 5 s, the disk was short, or the standby had been silent for ten minutes.

Two more faults of that wait came to light with the fix. Ends that were owed in a table's row stayed with the parent of a split, so a standby with the child's new half and the parent's old one lacked them. And a waiting end was told again every 250 ms, so a redriven final job died anew of its part's old failure.

**Fix.** The wait is now cheap, and is not given up. [The standby's entry](../standby.md#a-batch-across-shards) has the designs that were weighed.

**Tests.** In `StandbyTest`: the three that end `ABackupBeganWhileItsShardWasBehind`, `ShardSplitAfterTheirEnds` and `NotCountedAgainAfterARedrive`, and the two that begin `partsThatFilledThePrimary` and `onlyEndsFromBeforeAnOutage`. All five fail at 2f13388d4.

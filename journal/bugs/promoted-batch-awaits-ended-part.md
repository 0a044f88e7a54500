# After a forced promotion, a batch can await a part that has ended

**Open.**

**Found by** the standby's author from reading, and shown by an independent, model-run test.

**How it shows.** The standby's copy of a final job's shard falls behind, while the parts complete. A backup of the primary begins, and the region is then lost. The promoted cluster has neither the parts nor their counts, so the final job does not run, though all were saved before the lag. It becomes a dead letter at its timeout.

**Cause.** A part's end stays until the standby has its count. That wait is given up once a backup has waited 5 s, the disk is short, or the standby has been silent for ten minutes.

**A possible fix.** A part's shard could give the standby no newer snapshot, once it has dropped such an end, until the final job's shard has caught up.

**Test.** `StandbyTest.aBatchEndsThoughABackupBeganWhileItsShardWasBehind`, which is expected to fail.

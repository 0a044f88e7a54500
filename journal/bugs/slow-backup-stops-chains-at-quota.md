# Open: a slow backup stops chains on a full disk

**Found by** an independent, model-run test of chains at a quota, on real nodes.

**How it shows.** The disk quota is full of steps of 5,000 bytes, and a backup is read at 200 KB/s. Follow-ups of 4,800 bytes get `quota_exhausted`, though they are smaller than their steps. Their steps run again.

**Cause.** A backup keeps each record from its cut until it has read it. Such a step frees nothing when it ends, so its follow-up uses up the reserve.

**No fix was built.** Admitting the follow-ups would overrun the disk. The other way is to break off the backup, which would leave a full cluster with none.

**Test.** `FullChainsTest.smallerFollowUpsAreNotRefusedWhileABackupHoldsTheirSteps` is expected to fail.

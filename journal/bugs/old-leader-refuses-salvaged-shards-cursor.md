# A leader at 0.3.0 refused the cursors of a shard that was ever salvaged

**Found by** an independent, model-run test of salvage.

**How it showed.** A listing and a purge got `cursor is not one that this cluster issued` once a node of 0.3.0 had taken half the shard.

**Cause.** Such a shard's cursors had a field, `life`. It was advisory, but 0.3.0 refuses any unknown field in a cursor.

**Fix.** The field is gone. Job numbers already show their life. Records of finished jobs count from 0 in each, so their cursor's end is rounded up, by at most 254, until its remainder names the life. A backup that goes from a leader at 0.3.0 to a new one usually reads a salvaged shard's finished records again.

**Test.** `SalvagedStateTest.theLastReleaseCanReadItsCursors`.

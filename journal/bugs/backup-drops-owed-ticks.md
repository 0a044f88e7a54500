# A backup of a cluster at its quota dropped the ticks that it owed

**Found by** an independent, model-run test on real processes.

**How it showed.** After a restore, the ticks between reaching the quota and the backup never got jobs: 14 of 20.

**Cause.** A backup had each schedule, but not how far the shards had got with it, and a restore starts it from now.

**K28** has the same root, from reading. A tick that came during the backup was in it only if its shard had yet to be read, so a later tick could be there without an earlier one.

**Fix.** The backup first asks each shard how far it has got (`ListTicks`). After the jobs, it lists the ticks from there to the present. One that has made its job meanwhile is looked up and copied. One that is still owed is written as a waiting job. The file's format is unchanged.

**Rejected.** Starting the restored schedule from its last tick: the shards stand at different ticks, and it would also make those since the backup.

**Cost.** Two requests for each shard, and a look-up for each tick made during the backup. The request needs cluster format 6, so below that the ticks are still dropped.

**Tests.** `BackupTest.aClusterThatIsBehindWithItsTicksIsBackedUpWithAllOfThem` and `soIsOneWhoseQuotaKeepsItFromMakingAny`.

The first had 24,000 ticks, so that the node would still be behind. It twice passed its 180 s on a starved machine. The second time its stack showed the backup among the look-ups of the ticks that had been made meanwhile. It now has 7,200. A model-run review objected that a node might make those before the backup, and asked for the second test, in which it can make none.

# A backup of a cluster at its quota dropped the ticks that it owed

**Found by** an independent, model-run test on real processes.

**How it showed.** After a restore, the ticks between reaching the quota and the backup never got jobs: 14 of 20.

**Cause.** A backup had each schedule, but not how far the shards had got with it, and a restore starts it from now.

**K28** has the same root, from reading. A tick that came during the backup was in it only if its shard had yet to be read, so a later tick could be there without an earlier one.

**Fix.** The backup first asks each shard how far it has got (`ListTicks`). After the jobs, it lists the ticks from there to the present. One that has made its job meanwhile is looked up and copied. One that is still owed is written as a waiting job. The file's format is unchanged.

**Rejected.** Starting the restored schedule from its last tick: the shards stand at different ticks, and it would also make those since the backup.

**Cost.** Two requests for each shard, and a look-up for each tick made during the backup. The request needs cluster format 6, so below that the ticks are still dropped.

**Tests.** `BackupTest.aClusterThatIsBehindWithItsTicksIsBackedUpWithAllOfThem` and `soIsOneWhoseQuotaKeepsItFromMakingAny`.

**The look-ups were too slow.** The first test has 24,000 ticks, and twice passed its 180 s on a starved machine. Each 32 ticks took a round of look-ups and then a read, and each of those waited for a commit. Now the backup lists only the owed ticks, and then reads all jobs that were saved since it began. In one run each on a busy machine, that test's backup fell from 24.3 s and 604 parts to 2.6 s and 18. The test had been cut to 7,200 ticks, and has its 24,000 again.

**The rest is gone with its cause.** Below format 6 a node of 0.3.0 might lead a shard, and could not be asked. Since 0.5.0 [no such format is served](../one-stop-upgrade.md).

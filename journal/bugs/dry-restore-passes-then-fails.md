# A restore passed its check, and was then refused halfway

**Found by** an independent, model-run test of backups and restores.

**How it showed.** A cluster at format 4 answered 200 to the dry run of a backup with a tenant, and 400 to the restore, after 4,096 jobs.

**Cause.** Nodes had rules that the check did not ask: those for a restored job, and the bound on schedules and limits.

**Fix.** No cluster serves at format 4 any more. The other rules now have one owner each, `RestoreLimits` and `Definitions.checkSize`, which both the nodes and the check ask. A dry run still cannot foresee a full disk, as workers may make room meanwhile.

**Test.** `BackupTest.aCheckRefusesSchedulesThatDoNotFitTogether`.

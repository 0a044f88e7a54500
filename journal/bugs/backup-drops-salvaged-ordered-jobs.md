# A backup dropped the ordered jobs of a shard that was salvaged meanwhile

**Found by** an independent, model-run test on real processes.

**How it showed.** With one copy, a node lost its index during a slow backup, and salvaged itself. The backup ended well, with 411 of 600 ordered jobs.

**Cause.** [An earlier fix](backup-leaves-gap-in-order-key.md) looks for each ordered job again by its key. A salvage gives new keys, so they all seemed to have gone. Of those that were then found by ID, only redriven ones were kept.

**Elsewhere.** A salvage also renumbers the records of finished jobs, so a backup that was reading them missed some.

**Fix.** Any job that is found by its ID stays in the backup, and keeps its place if its time is unchanged. A cursor now names the shard's life, and a backup reads a shard from the start if that has changed. So it may hold some jobs twice, which a restore allows for.

**Tests.** `BackupTest.orderedJobsThatGetNewKeysDuringTheBackupStayInIt` and `ExportTest.itMissesNothingThoughItsShardIsSalvagedMeanwhile`.

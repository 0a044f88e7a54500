# A resumed restore reported jobs that it had left out

**Found by** an independent, model-run test of backups and restores.

**How it showed.** A restore of 3,000 jobs into two nodes with one copy was cut short. One node lost its disk, and the loss was accepted. `restore --merge` printed "3,000 jobs restored", with 1,070 missing.

**Cause.** The restore's progress is in the map, which outlived the shard's data. A shard took every job before that place to be present or to have run, unless it had noted a purge.

**Fix.** A shard that resumes after an accepted loss notes that as a purge of everything, and trusts no progress until it has. That also covers a survivor that lagged, and a split's child inherits the note. A job whose only copy is damaged is no longer passed over. No new kind of record is stored, so it works at format 5.

**Cost.** That shard's restored jobs run again if they had finished.

**Test.** `ResumedRestoreTest.aShardThatHasLostItsJobsTakesThemAgain`.

# A merge ran jobs twice where only a record showed their completion

**Found by** an independent, model-run test on real processes.

**How it showed.** Under `keep_finished_ms`, 30 of 60 ticks that both clusters had made completed twice. Under `remember_ms` none did.

**Cause.** Two classes decided whether two things are one job. `Kin` knew ticks and lineages, but `KnownEnds` compared only times of enqueue.

**Elsewhere.** For the same reason, a job came back if it had been redriven or edited before it completed. An edited one then ran its older payload last.

**Fix.** `Kin` decides for records too. A tick must also have its schedule's payload, since a producer may use that ID again. From cluster format 6, the record of a redriven or edited job has its lineage.

**Cost.** Those records are larger by a lineage.

**Tests.** `BackupTest.aTickThatTwoClustersMadeIsOneJob` and `MergeTest.aRecordShowsTheCompletionOfAJobWhoseTimeHadChanged`.

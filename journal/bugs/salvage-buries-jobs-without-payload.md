# A salvage made dead letters of jobs with no payload

**Closed** by [salvaging one copy like three](../one-copy-like-three.md). Every job now becomes a salvaged dead letter, with a payload or without. The rest of this page is from before that.

**Found by** an independent, model-run test of recovery with one copy.

**How it showed.** 200 waiting jobs with no payload or headers became dead letters after a lost index, in a cluster that had never remembered an ID.

**Cause.** Every blank record was taken for a possible stand-in.

**Fix.** A blank record with no lineage is a job, unless its queue has a `remember_ms`. Then it may be a stand-in of an earlier release. If that setting was cleared while such a stand-in remained, it now runs as an empty job.

That left out queues that remember IDs. Giving the job a lineage of its own does not help, since its stand-in would have the same bytes, and a new format seemed to be needed.
But a record's header can already have a standing, which no stand-in has. A blank job now always gets one, and 0.3.0 reads it as "normal, no tenant".

**Cost.** Eight bytes for each such job.

**What it leaves.** A blank job that an earlier release saved is byte for byte one of its stand-ins, so it still needs a redrive.

**A false lead.** `StandIns.OF_REMOVAL` was thought never to be written. `IdHolders` writes it, and `theHeldIdOfADeletedLetterDoesNotBecomeAJob` shows that. A salvage does not let it end the job itself, which a restore may have brought back since.

**Tests.** In `SalvagedStateTest`: `aJobWithNoPayloadCarriesOn`, `soDoesOneInAQueueThatRemembersIds` and `norDoesOneFromTheBackupOfAnEarlierRelease`.
`SalvageOfOlderRecordsTest.soDoesAJobWithNoPayloadInAQueueThatRemembersIds` writes a record with no standing, as 0.3.0 did, and is expected to fail.

# A salvage made dead letters of jobs with no payload

**Found by** an independent, model-run test of recovery with one copy.

**How it showed.** 200 waiting jobs with no payload or headers became dead letters after a lost index, in a cluster that had never remembered an ID.

**Cause.** Every blank record was taken for a possible stand-in.

**Fix.** A blank record with no lineage is a job, unless its queue has a `remember_ms`. Then it may be a stand-in of an earlier release. If that setting was cleared while such a stand-in remained, it now runs as an empty job.

**Test.** `SalvagedStateTest.aJobWithNoPayloadCarriesOn`.

**Still open.** In a queue that remembers IDs, such a job still needs a redrive. Giving it a lineage of its own does not help, since its stand-in would have the same bytes. It takes a new stored mark. `soDoesOneInAQueueThatRemembersIds` is expected to fail.

# A merge or a salvage dropped the earlier of two jobs with one ID

**Found by** reading the manual, which admitted it.

**Cause.** The leader took a later record with an ID as proof that the earlier job had finished. That is false across two clusters, and across an accepted loss.

**Fix.** `Merger` leaves a job out only if that very job is there, known by its time of enqueue. The earlier of two becomes a dead letter, and its dispatcher is told. A remembered ID now has its job's time, not that of the completion, so it tells which job it stands for.

**Cost.** Some of those dead letters had in fact finished. Two jobs with one ID that were enqueued in the same millisecond counted as one, until [payloads had an identity](../payload-identity.md).

**Test.** `MergeTest.theEarlierOfTwoUnfinishedJobsBecomesADeadLetter` and `aJobIsNotDroppedForALaterOneThatHasFinished`; `EditedJobTest.aJobThatGivesWayToARestoredOneIsTakenFromItsDispatcher`.

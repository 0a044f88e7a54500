# A salvage ran a replaced edit of a job that had ended

**Closed** by [salvaging one copy like three](../one-copy-like-three.md). The replaced edit is now a salvaged dead letter whose error says that it may have been replaced. The rest of this page is from before that.

**Found by** an independent, model-run test of salvage.

**How it showed.** 60 jobs were edited twice, and then died, completed or were cancelled. After a salvage all ran with the middle payload.

**Cause.** The middle edit was dropped before the log's start, so only the lost index knew. The log ends only a job's own record and its newest edit.

**Fix.** At the first edit that no status claims, the salvage reads ahead for the edits whose ends the log shows (`EndedEdits`). It leaves out earlier edits of the same jobs.
One from before cluster format 6 names no job, and may be the payload of an earlier dead letter with that ID. So it becomes a salvaged dead letter.

**Cost.** One more reading of the old files in such a salvage, and two pairs of numbers in memory for each edited job that the log ends.

**What stays.** The log has only the number of the newest edit. If that record is damaged, or its space has been freed, even by a salvage that was then interrupted, the earlier edit still runs.

**Tests.** `SalvagedPayloadTest.aReplacedEditOfAJobThatHasEndedDoesNotRun`, `norDoesOneOfADeadLetter` and `norOneFromFormatFive`, which failed before. `theEndOfALaterJobTakesNoEditFromADeadLetter` guards against leaving out too much.
`norOneWhoseSuccessorsRecordIsDamaged` is expected to fail, and passes without the damage. Freed space has no test: ten simulated salvages, up to 20 s after the end of a job whose last edit had 20 KB, brought nothing back.

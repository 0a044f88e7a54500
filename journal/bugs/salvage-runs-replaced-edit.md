# A salvage ran a replaced edit of a job that had ended

**Found by** an independent, model-run test of salvage.

**How it showed.** 60 jobs were edited twice, and then died, completed or were cancelled. After a salvage all ran with the middle payload.

**Cause.** The middle edit was dropped before the log's start, so only the lost index knew. The log ends only a job's own record and its newest edit.

**Open.** The plan, not yet run: read ahead for the edits whose ends the log shows, and leave out earlier edits of the same jobs. One from before cluster format 6 names no job, and would become a dead letter.

**Test.** `SalvagedPayloadTest.aReplacedEditOfAJobThatHasEndedDoesNotRun`, expected to fail.

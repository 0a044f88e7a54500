# A restore buried a replaced job under an old dead letter

**Found by** an independent, model-run test of backups.

**How it showed.** Of 20 IDs with a dead letter and a waiting job, each came back as one dead letter with the new payload.

**Cause.** Salvage brings a job's payloads one by one. The leader took any restored job that had a version and no past for such a payload, and gave it the state of the latest record with its ID.

**Fix.** The leader knows a salvage by its sender, and only there looks for a payload's job. That must be unfinished, or have died at the same moment. The payload becomes a version of it, so that a second salvager's records find the job again. A backup's reader also clears versions, for the sake of older nodes.

**Test.** `ReplacedJobTest.aReplacedJobIsRestoredBesideAnOlderDeadLetterWithItsId`, `MergeTest.twoSalvagesOfAReplacedJobMakeOneAndLeaveAnOlderDeadLetterAlone`.

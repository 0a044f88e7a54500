# A backup could hold a chain's step and its follow-up

**Found by** [the closing record of 0.5.0](../closing-record-0.5.0.md), in 8 of 434 restored chains.

**How it showed.** The restored cluster had both steps waiting, so the rest of the chain would have run twice. The steps that were traced had been saved within about two seconds of the backup's start.

**Cause.** A backup reads the latest jobs again, from a cursor that it takes before its holds begin. A step that was saved between the two was copied by the first reading. If it then completed, a further reading met its record and took its follow-ups. A fault widens that gap to seconds.

**Fix.** The further readings skip the records of steps from before the hold (`BackedUpChains.chooseAgain`). An ordered step that leaves its line is read by its key, as before.

**Test.** `BackupOfChainsTest.aStepThatIsSavedAsTheBackupBeginsIsNotTakenWithItsFollowUp`, which failed before. It aims a stream of enqueues at the gap, so it could miss a relapse. The simulator's backups of chains make no further reading.

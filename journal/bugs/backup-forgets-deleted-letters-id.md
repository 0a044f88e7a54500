# A backup forgot the ID of a dead letter that was deleted meanwhile

**Found by** the reference model, with seed 845618321350. After the restore, a repeat made a second job.

**Cause.** The letter's hold on its ID moves to a new record, beyond the end that the backup had fixed.

**Fix.** That record counts as the letter's successor, which a backup follows as it does a redrive.

**Test.** `ExportTest.itFollowsTheHoldOfADeadLetterThatIsDeletedMeanwhile`.

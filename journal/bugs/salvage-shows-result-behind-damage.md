# After a salvage, an older job's result stood in for a damaged one

**Found by** reading `OldEnds`, and then shown in the simulated world: 13 to 15 of 100 IDs gave the earlier job's record.

**Cause.** `OldEnds` counted on damage to stop its reading, but a table reads around the damage in its blob.

**Fix.** It leaves out the records that a damaged one may have replaced, by the same rule as a catch-up.

**The first guess** was that `visitedBelow` skips whole records. By reading, it does skip the log's copy of one that is damaged in the index. That costs a result, and no job.

**Test.** `SalvagedStateTest.aDamagedRecordLetsNoEarlierOneOfItsIdShow`. Its case passed at first, since the simulated index shed such damage as it was set aside.

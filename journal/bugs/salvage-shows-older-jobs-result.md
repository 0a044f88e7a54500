# After a salvage, a look-up gave an older job's result

**Found by** an independent, model-run test of salvage.

**How it showed.** Twenty IDs completed, and later jobs with those IDs, of a type that keeps no records, were cancelled. After a salvage all read `completed`.

**Cause.** An expired mark hides the older record, and is kept only for the sake of records before it. `OldEnds` sent the newest first, so the mark arrived with nothing to hide.

**Fix.** `OldEnds` reads back to any damage, and then sends the records oldest first. It reads them twice for that.

**Not chosen.** Having `findEnds` give expired marks would help only until the mark was dropped.

**Test.** `SalvagedStateTest.aRecordThatALaterJobHidStaysHidden`.

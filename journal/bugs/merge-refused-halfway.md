# A merge stopped halfway through its policies

**Found by** an independent, model-run test of recovery, with policies near their limit of 3 MiB.

**Cause.** The backup's policies were written in any order, with no look at their sum. A merge that fitted in the end could be refused on the way, and one that did not fit left some policies changed.

**Fix.** Those that shrink are written first. If the result would not fit, the check of the backup says so before anything changes. The limit itself stays, as the map must fit in one frame.

**Test.** `BackupTest.aMergeIsRefusedOnlyIfThePoliciesDoNotFitInTheEndAndThenChangesNothing`.

# A merge freed a dead letter's ID, as the other cluster had deleted its queue

**Found by** an independent, model-run test of the backup fixes. A backup was restored, the old cluster's FIFO queue was deleted, and a second backup was merged. Ten repeats of dead letters' IDs were then all delivered.

**Cause.** A merge gave a letter's twin every mark that the letter had, also that of a deleted queue. [151363fe](merge-holds-deleted-queues-letter-ids.md) widened that to deletions at format 5.

**Fix.** That mark is not passed to a twin.

**Cost.** None.

**Test.** `BackupTest.aDeletedQueuesDeadLetterHoldsItsIdOnlyIfItDidSoHere`.

# After a merge, a deleted SQS queue's dead letters held their IDs again

**Found by** an independent, model-run test of backups. A FIFO queue with ten dead letters was deleted and created again at format 5. Once its backup had been merged elsewhere, ten sends with those IDs succeeded and none was delivered.

**Cause.** A merge [brings no deletion](merge-imports-queue-deletion.md), and made up for that only in remembered IDs. A dead letter holds its ID too, unless a deletion at format 6 has marked it.

**Fix.** A restore gives that mark to each dead letter from before its queue's deletion.

**Cost.** A cluster below format 6 stores no marks, and so [still holds such IDs](recreated-fifo-queue-drops-messages.md).

**Test.** `BackupTest.aDeletedQueuesDeadLetterHoldsItsIdOnlyIfItDidSoHere`.

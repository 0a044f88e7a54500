# A FIFO queue that is deleted while in use still holds IDs

**Found by** an independent, model-run test on real processes.

**How it showed.** Four threads send, receive and delete while `DeleteQueue` runs. The queue is created again, and their last deduplication IDs are sent to it. Some are accepted and never come.

**Cause.** `Deleting.mark` takes its bound before the deletion is in force. A message that was saved and completed in between lay after `sqs:LastDeletedAt`, and kept its ID.

**Fix.** The bound of the second purge, which is taken once the mark is in force, raises that label. A creation can overtake a deletion, or follow one whose gateway died. So if the label has not been raised, `CreateQueue` takes such a bound itself.
It purges nothing, as jobs may have come through other interfaces since.

**Cost.** Deleting a FIFO queue changes its policy twice, and creating or changing one reads it twice.

**Test.** `SqsLivesTest.norDoesOneWhoseMessageCameAndWentDuringItsDeletion`.

# After a restore, a move to a dead-letter queue dropped the message

**Found by** an independent, model-run test of the connectors. Of ten messages with one deduplication ID, sent after a restore, six were in neither queue.

**Cause.** The copy's ID was the original's key, which is unique only within one cluster. A restored copy had that ID, so the new one was a duplicate, and the original was completed.

**Fix.** From cluster format 4 [the shard draws a random ID](sqs-message-moved-twice.md). Below that, the ID also has the time of the original's enqueue.

**Cost.** A move that a gateway of the last release began, and a new one repeats, makes two copies.

**Test.** `BackupTest.aMessageMovesBesideARestoredCopyOfAnotherWithItsKey`.

# A backup missed an ordered message that moved to another queue and back

**Found by** reading, in an independent, model-run test of backups, and then shown on a real node in a test.

**How it showed.** A message moved to its dead-letter queue and back, again and again. The backup held no job.

**Cause.** Its first copy was left out, as it had gone. Its queue and then its policy's target were read again, one after the other, and it was in the other each time.

**Fix.** [All queues are read at once](backup-leaves-gap-in-order-key.md). A moved message is known by what a move keeps: its order key, type and payload (`Departures`).

**Test.** `BackupTest.aMessageThatMovesToAnotherQueueAndBackIsNotMissed`.

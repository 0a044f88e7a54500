# A backup missed messages that moved to their dead-letter queue

**Found by** an independent, model-run test of backups.

**How it showed.** 256 of 871 messages that a `RedrivePolicy` moved during a backup were in neither queue after the restore.

**Cause.** A move made a new job, in any shard, and then completed the old one. The backup could pass the copy's place before the move, and the original's after it.

**Fix.** From cluster format 4 [a move is one entry in one shard](sqs-message-moved-twice.md). A backup goes on to the copy, as it does to a dead letter that is redriven, so one pass finds every message.

**Below format 4** a backup reads each target queue after the queues that lead to it. Policies that form a loop have no such order, so pause their queues during a backup, or raise the format.

**Tests.** `BackupTest.aMessageThatMovesRoundALoopOfQueuesDuringTheBackupIsNotMissed`, which moves by SQS receives, and `aMessageThatMovesInTwoStepsDuringTheBackupIsNotMissed`.

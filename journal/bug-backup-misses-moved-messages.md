# A backup missed messages that moved to their dead-letter queue

**Found by** an independent, model-run test of backups.

**How it showed.** 256 of 871 messages that a `RedrivePolicy` moved during a backup were in neither queue after the restore.

**Cause.** A move makes a new job, in any shard, and then completes the old one. The backup could pass the copy's place before the move, and the original's after it.

**Fix.** A backup reads each such target queue after the queues that lead to it. An original that it missed was copied before that.

**Cost.** Target queues are read twice, and written once. Policies that form a loop have no such order, so a message can still be missed there: it could stay ahead of any number of passes.

**Weighed for loops, and not built.** Reading a loop twice only makes a miss rarer. Refusing a policy that closes a loop leaves the loops that exist, and those that two writers make at once. Holding moves during a backup needs every gateway to know of it before the first read, and must end if the backup dies.
Until then, pause the queues of the loop during a backup.

**Test.** `BackupTest.aMessageThatMovesToItsDeadLetterQueueDuringTheBackupIsNotMissed`. The test of a loop beside it is expected to fail.

# A merge left out purged jobs that had been redriven or moved

**Found by** an independent, model-run attempt to break [the notes of purges](merge-skips-purged-jobs.md), which caused it. After a partial restore, a redrive and a purge, a merge reported the whole backup and left out 20 jobs.

**Cause.** A redrive or an SQS move makes a record with a new time, and a move also changes the queue. The purge noted those, and the merge compared the backup's.

**Fix.** A purge that took any record made since the restore began counts for every job of that type, in any queue.

**Rejected.** Noting each redrive and move. A merge would then bring back a second copy of every moved message, with no purge at all.

**Cost.** After such a purge, a merge runs again the jobs of that type that the partial restore had finished. SQS messages with no group all have one type.

**Test.** `PurgeNotesTest.soDoesAJobThatWasRedrivenBeforeItsPurge`. The test before it had dated its restore before its own jobs were enqueued, and now dates it after them.

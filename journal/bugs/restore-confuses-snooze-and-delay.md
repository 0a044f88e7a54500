# A restore confused a snooze with a delay

**Found by** an independent, model-run test of the fixes for replaced jobs, remembered IDs and restores. After a restore a new payload cut a snooze short, or could not shorten the last payload's delay.

**Cause.** A backup had one time for a waiting job: the later of the end of its snooze or backoff and its payload's due time.

**Fix.** A backup and a salvage carry both. Putting the earlier in the existing field would have needed no new format, but an earlier release would then run the job early.

**Cost.** A cluster of format 4 writes backup format 2, which earlier releases refuse.

**Tests.** `ReplacedJobTest.aRestoreKeepsAWaitApartFromALongerDelay`, and `BackupTest.aSnoozeComesBackApartFromTheLongerDelayOfANewPayload`.

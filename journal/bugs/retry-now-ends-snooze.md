# `retry-now` ended the snooze of a job that had once failed

**Found by** an independent, model-run record of requests. The simulator excused every early run of its flaky type once any `retry-now` had been heard.

**How it showed.** Ten jobs failed, ran again and were snoozed for an hour. `retry-now` ran them all.

**Cause.** A waiting job with an attempt or an error behind it was taken to be backing off.

**Fix.** A snooze is marked in the job's status, from cluster format 4. A backup and a salvage carry the mark, which at first they did not.

**Test.** `ReplacedJobTest.retryNowLeavesTheSnoozeOfAJobThatOnceFailed`, and `BackupTest.retryNowEndsARestoredBackoffButNoRestoredSnooze`. The simulator's `NOTHING_EARLY` now excuses only a backoff, and only if a `retry-now` can have met it. It also follows waits across payloads.

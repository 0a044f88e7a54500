# A restored rerun started an hour early

**Found by** an independent, model-run test of backups.

**How it showed.** 20 of 20 payloads with a delay of an hour ran when the old lease ended, as attempt 2.

**Cause.** An export paired the newest payload with the status of the older one's run.

**Fix.** Backups and salvage export the status of the next run (`Status.exported`). An older backup has lost that, but its job still waits for its own due time.

**Test.** `ReplacedJobTest.aRerunIsRestoredAsItsFirstAttemptAndNotBeforeItIsDue`.

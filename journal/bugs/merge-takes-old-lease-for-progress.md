# A merge made a job wait for a lease that had ended

**Found by** the reference model, at seeds 1320 and 1901 with `--disasters`.

**How it showed.** `run_again` replaced a running job's payload, a backup was taken, and the run failed with a wait. After a merge of that backup the job expired at once. With no expiry, it waited until the old lease would have ended.

**Cause.** A backup has such a job as one that waits for the lease's end, and whose expiry is running. A merge knew that a lease is no progress, but took this wait for a later snooze.

**Fix.** A wait that stands for a lease is no progress either.

**Test.** `OlderBackupTest.theLeaseOfAReplacedPayloadHoldsUpNoJobThatIsPastIt`.

# A purged job's record had the times of its first payload

**Found by** an independent, model-run test of results.

**How it showed.** A job got a `run_again` that was due in a day, and was purged. Its record had the first enqueue's times.

**Cause.** A purge read the job's own record, where a cancel reads its newest payload's.

**Fix.** A purge reads the newest too, and again if that is replaced meanwhile.

**Test.** `RemovedRecordTest.aPurgedJobsRecordHasItsNewestPayloadsTimes`.

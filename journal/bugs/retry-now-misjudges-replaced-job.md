# `retry-now` misjudged a job whose payload had been replaced

**Found by** an independent, model-run test of the fixes for replaced jobs, remembered IDs and restores. It skipped a job in backoff whose new payload could expire, and ran a delayed payload an hour early.

**Cause.** It took any job with a used attempt and a future time to be in backoff. A payload that can expire resets the attempts, and the time may be a payload's delay.

**Fix.** A job has failed also if it has a failure's lease or error. It is retried at the later of now and its newest payload's due time.

**Cost.** `retry-now` reads the newest payload of each replaced job. That was not measured.

**Tests.** `ReplacedJobTest.retryNowEndsTheBackoffOfAJobWhoseNewPayloadCanExpire` and `retryNowKeepsToTheDelayOfTheNewestPayload`.

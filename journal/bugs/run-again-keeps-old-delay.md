# A new payload could not shorten a delay

**Found by** an independent, model-run test of `run_again`.

**How it showed.** A job that was delayed by an hour got a payload with a delay of a second, and did not run. After a failure, a new payload's expiry was ignored.

**Cause.** A status did not tell a payload's delay from a snooze or a backoff, so the later time won. Expiry holds only at the first attempt.

**Fix.** A status keeps the end of a snooze or a backoff apart (`heldUntilMillis`), and the job is due at the later of that and its newest payload's time. A payload that can expire starts from attempt 1.

**Not done.** Shortening the wait of any job with no attempt would cancel snoozes. Resetting the attempts at every edit would keep a failing document from ever dying.

**Cost.** It needs cluster format 4. A snooze from before the raise is not marked, so an edit can end it early.

**Test.** `ReplacedJobTest`: `aNewPayloadShortensTheDelayOfTheLast`, `aNewPayloadKeepsToAWaitThatTheWorkerAskedFor` and `theExpiryOfANewPayloadAppliesAfterAFailure`.

# A deadline that had just passed stopped a chain

**Found by** an independent, model-run test of the clients.

**How it showed.** A Go step gave its follow-up the time until a deadline, a second after it. The step succeeded at every attempt, and became a dead letter.

**Cause.** A negative delay was invalid, though a past `due_at_ms` and a negative snooze are accepted.

**Fix.** The reader of jobs in JSON, and Java's `JobRequest`, take it for 0.

**Test.** `aDelayThatHasPassedIsNone`, in `JobReaderTest` and `JobRequestTest`. The follow-up of `ConformanceBatchesTest.soDoesOneWhoseFollowUpAProxyWillNotPassOn` has such a delay in each client.

**Cost.** A wrong sign is no longer refused.

# A queue named like a pattern took jobs, but no worker

**Found by** an independent check on a real node. A job for the queue `mail.*` was saved, and polls and Java workers were refused that name. The code of 0.3.0 has the same rule.

**Cause.** `Demand` checked a queue's name more strictly than an enqueue does.

**Fix.** Both use `Limits.checkName`. Refusing the enqueue instead would have left saved jobs out of reach, and broken producers.

**Cost.** A worker that means `mail.*` as a pattern now waits at an empty queue, as with any wrong name.

**Left as it is.** A list of types still refuses such a name, and a worker for all types runs those jobs. `tidewater token` refuses it too, so the queue needs a token for all queues.

**Test.** `PollTest.aQueueThatTakesJobsCanBePolledThoughItIsNamedLikeAPattern` failed without the fix. With it the check's job is leased.

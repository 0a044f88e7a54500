# A snooze of NaN ran its job again at once, without end

**Found by** an independent, model-run test of the clients, on real processes.

**How it showed.** One job ran 162 to 787 times in 4 s, and was charged no attempt.

**Cause.** JSON writes NaN and Infinity as null, which is no wait. Python's `max(0, nan)` is 0. A wait of over ten years, or an error that is no text, made a node refuse the outcome.

**Fix.** NaN throws in the handler, so the policy retries the job. A longer wait is cut to the longest, as in Java, and an error is made into text.

**Test.** `HttpMishapsTest.aFailureWithAnOddWaitOrTextStillSettlesItsJob`.

# The end of an older run restarted a new payload's expiry

**Found by** an independent, model-run test of replaced jobs, as a lead from reading. A test then showed a payload still waiting after its deadline.

**Cause.** When the older run ended, the job became due at that moment, and its expiry counted from there.

**Fix.** It counts from when the new payload fell due, as after a lease that costs no attempt. A wait that the worker asks for still restarts it, like a snooze.

**Cost.** A payload that waits behind a run for longer than its expiry now becomes a dead letter when that run ends.

**Test.** `ReplacedJobTest.theEndOfAnOlderRunDoesNotRestartTheExpiryOfANewPayload`.

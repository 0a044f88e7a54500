# An expiry that was set after an outage did not count from the missed ticks

**Found by** an independent, model-run test of schedules.

**How it showed.** A node stood still for 25 s and then made a schedule's missed ticks. An expiry of 10 s was set on their queue, yet 39 of 67 jobs started over 11 s after their ticks.

**Cause.** [The tick's time was noted](stale-ticks-run.md) only for a job that could expire when it was made.

**Fix.** It is noted for every job that is made after its tick.

**Cost.** Nearly every tick's job now has a status, as those with an expiry did. What that does to the most ticks a second was not measured.

**Test.** `LateTicksTest.anExpiryCountsFromTheTickHoweverLateItsJobIsMade`, with `LATER_POLICY`, which failed before.

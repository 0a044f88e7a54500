# After an outage, a schedule's stale ticks ran though they had an expiry

**Found by** an independent, model-run test of schedules.

**How it showed.** A schedule's job had an expiry of 2 s, and its only node was off for some ten seconds. Of 37 jobs, 19 started too late, up to 11.5 s after their ticks. None expired.

**Cause.** A job is never due before it is made, and its expiry counted from then.

**Fix.** If a tick's job can expire, the entry that makes it also says that its expiry counts from the tick, plus the job's delay. The status has had that field since cluster format 3. In the same run none then started late, and 20 expired.

**Not chosen.** Dating the job itself back would change what a selection by time finds.

**Cost.** After an outage such ticks become dead letters. A job whose expiry comes from a policy gets a status. A policy that was set only after a job was made counted from then, [which is since fixed](late-expiry-spares-stale-ticks.md).

**Test.** `LateTicksTest.anExpiryCountsFromTheTickHoweverLateItsJobIsMade`.

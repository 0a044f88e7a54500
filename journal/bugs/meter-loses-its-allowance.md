# The drain's meter fell far below its rate on a starved node

**Found by** [a trace of late jobs on starved nodes](late-jobs-on-starved-nodes.md) (K68).

**How it showed.** Pulls waited up to 1.6 s to pass the meter at a load of 200 jobs a second, although its rate is never under 1,000.

**Cause.** The meter is served once in each round of the log's loop, and never held more than 20 ms of its rate. With rounds of 250 ms it let 80 jobs a second through.

**Fix.** That bound applies only to time in which no pull waited.

**Cost.** After a stall, the pulls that waited through it get the stall's allowance at once. Their reads still take turns with enqueues. The effect on enqueues at full load was not measured.

**Test.** `DrainMeterTest.itKeepsItsRateHoweverSeldomItIsServed`, which got 80 of 1,000 before.

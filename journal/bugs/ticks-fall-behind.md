# Thousands of ticks a second fell ever further behind

**Found by** following a lead from a model's reading, on a real node.

**How it showed.** The most schedules, 2,000, at the shortest interval, 100 ms, made 4,253 jobs a second, of 20,000 ticks.

**Cause.** A shard looked at 64 ticks in 10 ms, and counted those of other shards too. Each tick also copied the shard's notes on all schedules.

**Fix.** A step looks at 512 ticks, or 1 MiB of payloads, and copies the notes once. In one run on three shared cores, that node then made 19,994 a second, and another producer's enqueue took 0.08 s.

**Wrong guess.** That the notes would have to be logged as changes first.

**Cost.** After an outage, a step holds up the shard's other work for longer. That was not measured.

**Test.** `LateTicksTest.manyQuickSchedulesKeepUpOnIdleNodes`, which got 12,799 jobs of 16,000 before.

# Thousands of ticks a second fall ever further behind

**Open. Found by** following a lead from a model's reading, on a real node.

**How it shows.** 2,000 schedules of 100 ms are accepted. On one node with four shared cores they made 4,253 jobs a second, of 20,000 ticks. Another producer's enqueue took 0.17 s. The ticks wait in order, as after an outage.

**Cause.** A shard looks at 64 ticks in 10 ms, and counts those of other shards too. So no cluster makes more than 6,400 a second, whatever its size.

**Considered, not built.** A larger step alone. Each tick copies the shard's notes on all schedules, so the step would hold up the shard's other work. The notes would first have to be logged as changes.

**Test.** `LateTicksTest.manyQuickSchedulesKeepUpOnIdleNodes`, which is expected to fail. It gets 12,799 jobs of 16,000.

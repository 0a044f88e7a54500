# A purge's count is low across a failover

**Found by** an independent, model-run test of the clients and connectors. This is open.

**Cause.** A step commits and its reply is lost. The repeat finds those jobs gone, and counts only the rest. The right jobs are removed.

**What was considered, and not built.** A shard could commit each step's count with it, as it does an enqueue's answer. That needs a new stored field, and a mark for every step, where the number of marks is bounded.

**Test.** `BulkCountsTest.aStepThatIsRepeatedCountsWhatItsLostTryRemoved`, which is expected to fail.

# A rate that was lowered during a failover stopped its type

**Found by** an independent, model-run test of limits. [Exact rates](rate-is-passed.md) caused it, and it was never released.

**How it showed.** The rates of 72 types were lowered from 5,000 to 2 as a node was killed. Two types then started nothing in the 43 s that were watched.

**Cause.** A new issuer's wait of 200 ms was kept as a debt of starts at the old rate, and paid off at the new one.

**Fix.** A bucket keeps the wait as a time.

**Test.** `ChangedLimitTest.aRateThatIsLoweredDuringAFailoverGoesOnAtOnce` failed before.

# A concurrency that was lifted and set again did not count the jobs that started meanwhile

**Found by** an independent, model-run test of limits.

**How it showed.** A concurrency of 5 was cleared, ten long jobs were leased, the dispatchers restarted, and the limit was set again. Five more jobs started.

**Cause.** An issuer compared the limited types with those of its count only when a dispatcher asked. None asks while the limit is lifted, so it saw no change and used its old count.

**Fix.** An issuer that was not asked for 400 ms, and has missed a version of the map meanwhile, counts again.

**Cost.** After any two changes of the map, an idle queue's next limited job waits for a count.

**Test.** `ChangedLimitTest.aConcurrencyThatIsSetAgainCountsTheJobsThatStartedMeanwhile` failed before.

# A Java client's purge did not wait for a cluster that was down

**Found by** an independent, model-run test of SQS and the Java client behind proxies, with TLS and tokens. From `build()`, `purge` and `redrive` failed at once with "cannot connect", while an enqueue waited.

**Cause.** They got their first map as `connect()` does, which fails as soon as every seed has. So did a bound, a look-up that waits, `topTenants` and an import.

**Fix.** Those wait until the client's timeout. A refused token still fails at once.

**Test.** `AdministrationTest.aFirstMapForAnyOtherCallWaitsForAClusterThatIsDown`. **Cost.** None.

# A good job was charged when its worker died with its connection open

**Found by** an independent, model-run test of leases.

**How it showed.** A worker lost power or froze, for another job's sake. The good job was charged, and with no retries it died.

**Cause.** A worker counted as dead only once its connection had closed. Until then, a job that was its only one from a dispatcher was charged, and so was every job whose `max_run_ms` had passed.

**Fix.** A subscribed worker that said nothing in a lease's last second counts as dead too. A live one would have renewed the lease.

**Cost.** A job that freezes its worker gets the same free losses as one that kills it.

**Test.** `CrashSuspectsTest.aJobIsNotChargedForTheDeathOfAProcessThatMayHaveRunOthers` and `norAreJobsWhoseLongestRunPassesAfterTheirWorkerHasLostPower`.
The simulator's `LossAudit` knew only closed connections. It now follows the whole rule both ways: when a subscribed worker's lease must be spared, and that a suspect's may not be without company or other sources.

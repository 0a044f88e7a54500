# A killed HTTP worker's lone job was charged, though no handler had seen it

**Found by** an independent, model-run test of the clients.

**How it showed.** A Python, Ruby or Node.js worker held one job for a bulk call, and was killed. With no retries the job became a dead letter without ever running. With an expiry it first started 8 to 9 s too late, as a used attempt ends the expiry.

**Cause.** `Losses` spared a job's first two losses only at workers that subscribe, though the manual promised it for these too.

**Fix.** It also spares them at a poller that sends `Tidewater-Queues`, and so renews its leases. Other pollers and SQS are charged as before.

**Test.** `CrashSuspectsTest.aLoneJobOfAPollerThatRenewsIsChargedFromItsThirdLoss`, and `ConformanceBulkTest.aJobWhoseWorkerDiesInItsWaitIsNotChargedAndCanStillExpire`.

Tests that held such a first loss to be charged were changed. `HttpCrashesTest` and `CrashSuspectsTest.aCancelledJobIsCompanyPastItsLeaseAtAPollerThatReportsEveryEnd` now judge the third loss. `PythonStandbyTest` expects the lost job at attempt 1, and `ConformanceRuntimesTest.nodeHandlersThatBlockInTurnKeepTheirLeases` also looks for jobs that come again.

**Cost.** A job that crashes such a worker, or blocks it for good, does so three times before its first attempt is charged.

# A good job was charged for a crash by a cancelled job that had outlasted its lease

**Found by** an independent, model-run test of dispatch.

**How it showed.** At a Python worker, a cancelled job's handler ran on past its lease, and then crashed the process. A job that had started meanwhile was charged, and died.

**Cause.** A cancelled lease cannot be renewed, and only a subscribed worker's stayed company after its end.

**Fix.** A poller that sends `Tidewater-Queues` reports every end too. Its cancelled job stays company until then, or until `max_run_ms`, by when the clients have reported.

**Cost.** If such a process dies, the dispatcher keeps 256 bytes for each of its cancelled jobs until `max_run_ms`.

**Test.** `CrashSuspectsTest.aCancelledJobIsCompanyPastItsLeaseAtAPollerThatReportsEveryEnd`, which failed before.

# A bulk call started a payload seconds after `run_again` had replaced it

**Found by** an independent, model-run test of the clients.

**How it showed.** A job waited for a bulk call. A `run_again` was confirmed, and the handler got the old payload 3 to 4 s later, in every client that was tried.

**Cause.** A worker checks a job that has waited by extending its lease. The cluster took any leased job for started, and answered `ok`. The HTTP clients did not even say that the job had not started, unless it could expire.

**Fix.** Every check now has `precedes_start`. The dispatcher passes that on, and the shard calls such an extension stale if the lease's payload has been replaced. The worker gives the job back, and the new payload runs.

The shard does not end the lease itself. A copy of the check may arrive after the job has started, and the new payload would then run beside the old one.

**Test.** `ReplacedBeforeStartTest`, and `ConformanceBulkTest.aBulkCallLeavesOutAPayloadThatWasReplacedInItsWait`.

**Cost.** It needs format 8, as an older shard would refuse every such check under a slow rate. A hand-written worker that drops a stale job without a release delays the new payload until the lease ends.

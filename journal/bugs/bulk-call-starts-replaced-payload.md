# A bulk call started a payload seconds after `run_again` had replaced it

**Found by** an independent, model-run test of the clients.

**How it showed.** A job waited for a bulk call. A `run_again` was confirmed, and the handler got the old payload 3 to 4 s later, in every client that was tried.

**Cause.** A worker checks a job that has waited by extending its lease. The cluster took any leased job for started, and answered `ok`. The HTTP clients did not even say that the job had not started, unless it could expire.

**Still open.** The new payload is not lost: it runs after the old one.

**What was tried.** Every check got `precedes_start`. The dispatcher passed that on, and the shard called such an extension stale if the lease's payload had been replaced. The worker gave the job back, and the new payload ran. The shard did not end the lease itself, as a copy of the check may arrive after the job has started, and the new payload would then run beside the old one.

**Why it was undone.** It caused two bugs, and the first is worse than this one.

- A job that went back began its wait anew, so [one that was often edited never ran](edited-job-starves-at-bulk-handler.md).
- The lease outlived its `stale`, which [is promised to be final](stale-check-is-not-final.md).

The clients' checks still have `precedes_start`, which is true of them and keeps a job's expiry alive. A fix needs an answer other than `stale`, and the new payload must take the old one's place in the call, or skip the wait.

**Test.** Expected to fail: `ReplacedBeforeStartTest.itFailsItsCheckAndTheNewOneRunsOnceItIsGivenBack`, and `ConformanceBulkTest.aBulkCallLeavesOutAPayloadThatWasReplacedInItsWait`. The first asks for `stale`, and must follow the answer that a fix chooses.

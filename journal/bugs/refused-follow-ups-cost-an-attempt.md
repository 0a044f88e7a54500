# A proxy's refusal of follow-ups made a dead letter of a job that had succeeded

**Found by** reading, and then shown by an independent, model-run test of the clients.

**How it showed.** nginx had its default limit of 1 MiB, and a completion with a follow-up of 900 KB got 413. After three runs that had all succeeded, the job was dead with "the lease expired".

**Cause.** The worker only warned, and let the lease run out.

**Fix.** Every HTTP worker then snoozes the job for ten seconds, as a node does when follow-ups have no room. It completes once the proxy lets it.

The check that found this waits for the job to complete behind the unchanged proxy. No client can do that, as follow-ups go in one request with their completion. The test below holds the job to no attempt while it is refused, and to completing afterwards.

**Test.** `ConformanceBatchesTest.soDoesOneWhoseFollowUpAProxyWillNotPassOn`.

**Cost.** The handler runs again every ten seconds, with a warning each time, until the limit is raised.

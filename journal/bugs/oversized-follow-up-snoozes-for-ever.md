# A job with a follow-up of over 16 MiB ran every ten seconds for ever

**Found by** an independent, model-run test of the clients, before the change that caused it was released.

**How it showed.** With no proxy, a Node.js or Ruby handler added a follow-up of 17 MB. Its job stayed at attempt 1, with no error. Python's died of expired leases.

**Cause.** Workers [snooze a job on `too_large`](refused-follow-ups-cost-an-attempt.md), which they take for a proxy's refusal. It is also a node's answer to a body of over 16 MiB, which no setting raises.

**Fix.** The Go, Node.js, Python and Ruby workers hold follow-ups to the cluster's limits before they send them, as Java's did: 100 jobs, and 1 MiB of payloads and headers. They also refuse names of over 64 KiB. The attempt fails with the reason. Telling a node's 413 from a proxy's would not do, as a proxy may refuse the request first.

**Test.** `ConformanceBatchesTest.followUpsThatNoNodeWouldReadFailTheAttempt`.

**Cost.** Four clients repeat two limits. A follow-up that is invalid in another way, and that a proxy refuses, fails only once the proxy passes it on.

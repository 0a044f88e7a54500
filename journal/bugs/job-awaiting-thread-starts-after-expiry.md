# A job that waited in its worker started after its expiry

**Found by** an independent, model-run test of the promises. 0.3.0 has it too. What is called "not covered" below was [fixed later](../lease-revisions.md#a-job-that-nobody-saw), and both of its tests pass.

**How it showed.** Five jobs waited for a Java worker's only thread, and all started 15 s after their expiry. Once, on starved nodes, a job started 4.4 s late with the default executor.

**Cause.** A plain renewal tells the cluster that a job has begun, after which no check refuses it. The worker sent one too early in two ways:

- It renewed the lease of a job that waited for a thread.
- It told of the start, found that the job was no longer fresh, and waited for another check, however long that took. That fits the 4.4 s, but the record does not prove it.

**Fix.** Every renewal before the one that tells of the start has `precedesStart`. The worker also keeps the time by which the job has surely expired: its arrival plus its time to start in. Past that it gives the job back. If it has already told of the start, a release would have the job run again, so it fails it for good, with the error `expired`.

**Not built.** Dropping the last check would let a process that stood still start a cancelled job. Taking back the word of a start needs a new outcome, which 0.3.0's shards would misread.

**Cost.** A job that its worker ends in that way shows one attempt, though no handler saw it.

**Not covered.** A job whose start was told, and that goes back unstarted before its expiry, as at a shutdown, still counts as begun. `ExpiryTest.aJobThatGoesBackUnseenExpiresThoughItsStartWasTold` shows the cluster's part, and is expected to fail.

**Tests.** `SubscriptionTest.aRenewalDuringTheWaitForAThreadTellsOfNoStart` and `aJobThatIsHeldUpAfterItsStartWasToldStartsOnlyInTime` failed before.

## Node.js and Python

Their checks of late jobs were plain renewals, as HTTP had no other kind, and they did not know when a job expired. A leased job now has `start_within_ms`, an `extend` may have `precedes_start`, and both clients follow Java's rules. 0.3.0 refuses unknown fields, so gateways show the first only from cluster format 6, and the clients send the second only for a job that had it.

`ConformanceStartsTest.aJobThatExpiresOnItsWayFromTheGatewayNeverStarts` and `norDoesOneThatExpiresWhileItIsChecked` failed before for both.

**Not covered.** Clusters below format 6. Also, `start_within_ms` counts from the dispatcher's sending, so a job that its gateway had to check can start up to 750 ms late. `LateDeliveryTest.aPollsCheckDoesNotPutOffAJobsDeadline` is expected to fail: after a pause of 900 ms, the figures that a gateway passes on put the deadline 901 ms late.

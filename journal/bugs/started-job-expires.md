# Expiry: late starts of limited jobs, and a begun job that expired

**Found by** reading, after `chaos` seed 385413 and a model-run test had seen jobs start about 0.6 s after their expiry.

**Fixed.** A dispatcher checks the expiry when it sends a job, but one under a `concurrency` starts only once its lease is recorded, which a failover puts off. The shard now refuses to record it past the deadline.
`ExpiryTest.aLimitedJobWhoseLeaseComesToBeRecordedTooLateNeverStarts` shows it. The late jobs that were seen had no limit, so this does not explain them.

**How the second showed.** A job that was begun, and was cut short past its deadline at no cost in attempts, became an `expired` dead letter, half done.

**Cause.** The shard could not tell it from a job that went down with a connection, which must expire.

**Fix.** A worker's own renewal proves a start, and from cluster format 4 the job's status keeps that. The extension that records a limited lease precedes the start, and does not count. It says so itself, as a repeat of it passed for a renewal (`ExpiryTest.norIsARepeatOfIt`). A newer payload can expire again.

The clients first renewed after a third of the lease, so a shutdown or a crash before then still ended in `expired`. A delivery now says whether its job can expire, and all three clients then renew as they start it.

**Cost.** One more commit for each job that can expire.

**What no fix can tell.** A job that is lost before that renewal is recorded looks just like one that never arrived. Recording first would only turn this round: a job that was recorded and never begun would start after its expiry. The clients [send it first](node-blocking-handler-expires.md).

One fault is enough for that. In a model-run test with 6,744 jobs and 15 faults, a dispatcher's node was kept from sending for about 5 s. Eleven jobs that a Python worker had just begun there expired, and were then completed. The guarantees now list it as a limit.

**An expiry that is set later.** A job that went out with no expiry sends no early renewal, so it still expired if it was cut short and a policy was set. The dispatcher now counts such a delivery as a start,
and says so when it records, releases or loses the lease. It does not for a job that it knows never arrived.
Two other ways were weighed, and not built. Asking workers to renew when an expiry is set cannot reach pollers. Marking only the leases that are open at that moment misses a job that was cut short just before.
The price is that a job which a worker gave back unstarted, before there was an expiry, will run. Such a release also stores a status now.
`ExpiryTest.aJobThatWasHandedOutWithNoExpiryRunsAgainThoughOneIsSet` failed before in all five forms.

**Test.** `ExpiryTest.aJobThatItsWorkerHadBegunRunsAgainThoughItsDeadlineHasPassed`, and the three after it. `ConformanceStartsTest.aJobThatAShutdownCutsShortBeforeAThirdOfItsLeaseDoesNotExpire` failed before for each client.

## Deliveries that were held up (K30)

The late starts had no limit, and the record is gone. But two paths allowed just that, and tests show both. Only the dispatcher looked at the expiry, as it sent the job.

- A gateway or Java client passed on a delivery that was up to 750 ms old with no check. That fits 0.6 s around a kill.
- An older one was checked, but the check ignored the expiry. So did the record of a slow rate's lease.

**Fix.** A delivery says how long its job has left, and past that the Java client and the gateways check it. Dispatchers and shards refuse the check of an overdue job, which then expires. The field is advisory, so 0.3.0 skips it.

**Tests.** `SubscriptionTest.aJobThatExpiresOnItsWayDoesNotStartUnchecked` and `ExpiryTest.norDoesOneWhoseDeliveryWasHeldUp`.

**Not covered.** The time between a gateway's reply and an HTTP worker's handler.

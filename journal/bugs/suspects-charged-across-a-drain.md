# Two suspects were both charged when their queue changed dispatcher

**Found by** an independent check on three real nodes. A worker of one queue ran a suspect, its dispatcher was drained, and the successor sent another. The worker crashed. Each dispatcher saw a lone loss, so the good job lost an attempt too.

**Cause.** The Java client said `hasOtherSources` only for a wide queue or for several queues.

**Fix.** It also says so, on every open subscription:

- before it leaves the dispatcher that was first, or one whose jobs it holds;
- when jobs come from a new dispatcher while another's are running.

The cost is that such a worker stays marked, so the first eight losses of a job on it are free.

**Options not built.**

- Setting the flag alone. The old dispatcher would get it in the request for no slots, where it is not read.
- Keeping suspects apart in the client from the second loss. A fresh job of the new dispatcher could still get the old one's suspect charged.

**Tests.** `SubscriptionTest.aReplacedDispatcherIsToldOfOtherSourcesBeforeItsWorkerLeaves` and `twoDispatchersAreToldOfOtherSourcesIfTheirJobsRunTogether` failed without the fix. With it the check charged 0 of 12 good jobs.

## What that left (K23)

Found by reading: the notice is not acknowledged, and two workers of one client did not see each other's jobs.

| Case | Fix | Test |
|---|---|---|
| Two workers of one client have jobs of different dispatchers | `Sources` watches all of a client's workers | `SubscriptionTest.soAreTheyIfTheJobsAreOfTwoWorkersOfOneClient` |
| The old dispatcher misses the notice | It needs none: a dead worker's loss is shared if a shard recalled its jobs, or was silent, during the lease | `CrashSuspectsTest.norIsASuspectWhoseDispatcherMayHaveMissedWordOfAnother` |
| The old dispatcher is gone, and the shard judges | A renewal that comes straight from the worker marks the lease as in company | `norOneWhoseWorkerHadOutlivedItsDispatcher` |

The third showed only when the test of the second paused the dispatcher for too long. An acknowledgement was not built, as a worker that is cut off would wait for it and run nothing.

**Cost.** A culprit can crash one more worker for each such fault, up to the usual eight.

**Open.** If the dispatcher is lost, and the worker dies before its next renewal, a suspect that ran alone is still charged. The shard cannot tell that from a job that killed both, as in an embedded node. `norIfThatWorkerDiesBeforeItsNextRenewal` is expected to fail.

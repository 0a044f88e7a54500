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

## The rest of K23

If the dispatcher was lost, and the worker died before its next renewal, a suspect on record as running alone was still charged.

**Wrong guess.** That the shard had to tell this from a job that killed both, as in an embedded node. It need not, as any job is charged from its ninth loss.

**Fix.** A lease that ends with no dispatcher always counts as lost in company. The shard no longer marks company at all.

That mark had lowered the job's count of losses. So a job that killed its dispatcher along with a busy worker was never charged, and ran for ever.

**Cost.** A job that kills an otherwise idle embedded node does so up to nine times before it is charged, where it was three. During an upgrade, a leader of 0.3.0 that takes over a suspect's lease finds no mark of company, and may charge it.

**Tests.** `CrashSuspectsTest.norIfThatWorkerDiesBeforeItsNextRenewal` and `aJobThatKillsItsDispatcherTooIsChargedInTheEnd`, which both failed before.
Three cases of `WorkerCrashTest` had demanded the charge, in the very history for which the first of those forbids it. They now demand the exact count of free runs.

`CrashSuspectsTest.evenIfItKillsItsDispatcherToo` shows that cost, and is expected to fail: it counts nine crashes, and three if the dispatcher lives (`aJobThatKillsAnIdleWorkerIsChargedAtItsThirdCrash`).
The shard sees the same there as in `norIfThatWorkerDiesBeforeItsNextRenewal`. For both to pass, it must learn that worker and dispatcher died together.

**A lead that was no bug.** A silent session is kept for 30 s, and seemed to spare every crash for that long after a leader's death. But the successor takes the session over (`aSuspectThatIsLostAloneIsChargedSoonAfterALeaderHasDied`).
A shard that does stay silent may be feeding another dispatcher, so then the doubt is real.

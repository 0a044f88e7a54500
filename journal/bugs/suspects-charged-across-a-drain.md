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

**Not covered, by reading.** The notice is not acknowledged, so a dispatcher may miss it if the worker is cut off from it or dies in that instant.
Two workers of one queue in one process do not see each other's jobs, which matters in a failover in which neither leaves a dispatcher.

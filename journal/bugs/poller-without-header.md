# A poller that did not name its queues was charged for another dispatcher's job

**Found by** reading the fix for [poller-of-two-dispatchers](poller-of-two-dispatchers.md).

**How it shows.** A hand-written HTTP worker takes jobs from two dispatchers, and does not send `Tidewater-Queues`. One job kills it. The other was its only one from its dispatcher, and is charged an attempt.

**Cause.** That dispatcher hears a poll and then nothing, just as if its own job had hung, which must be charged.

**Weighed, not built.**

- A gateway could supply the header for a name that it has seen poll two queues. But the header also says that the worker renews its leases. Without that, every such worker's hung job would run nine times for each attempt.
- A gateway could tell one dispatcher of the other's lease. But that lease may begin later, or come through another gateway.

**Fix.** Before it charges such a poller's lone loss, a dispatcher asks all the others (`Inquests`). Each judges the lease as it would one of its own: it is spared if the same name and address lost a lease there since it began, or has one open that has not yet spared this job.
Unnamed pollers now count together by address across queues, as their ID had the queue hashed in.

- A dispatcher that is silent for 1.2 s, has restarted, or has left the map since the lease began, spares the job. Below cluster format 5 silence does not, since an earlier release never answers.
- A dispatcher forgets a poller as soon as it has no lease and no poll. So it keeps the last loss of 1,024 that have left, for leases that expire later elsewhere. Past that it answers in doubt.
- Once a type has been lost in this way, its suspects start after a random wait, as those of pollers with the header do. Otherwise two would go on being delivered together. The mark is on the type, because a restarted process usually has a new name.

**Wrong guess.** At first any open lease at an unnamed poller's address spared it, in whatever queue. Unrelated programs on one host then kept each other from being charged, as `HttpJobsTest` showed.
Another queue's lease now counts only if it runs out within the lost one's length. That covers a process whose leases are equally long. One that gives no name, and whose culprit has a much longer lease, is still charged.

**Cost.** Each charge waits one round trip. While such leases expire, a dispatcher sends each other one up to ten messages a second. Unnamed pollers behind one address excuse each other's hangs across queues, if those come close together.
A plain poller cannot keep two dispatchers' suspects apart, as the project's clients do. So a job that runs for much longer than the 8 s of that wait can still be lost nine times beside one culprit, and is then charged.

**Tests.** In `CrashSuspectsTest`: `aPollersJobIsNotChargedForOneThatCameFromAnotherDispatcher`, `norIfThatDispatcherHasCrashed` and `aJobThatHangsIsSparedOnlyOnceForALongOneOfItsPollerElsewhere`.

# Open: a poller that does not name its queues is charged for another dispatcher's job

**Found by** reading the fix for [poller-of-two-dispatchers](bug-poller-of-two-dispatchers.md).

**How it shows.** A hand-written HTTP worker takes jobs from two dispatchers, and does not send `Tidewater-Queues`. One job kills it. The other was its only one from its dispatcher, and is charged an attempt.

**Cause.** That dispatcher hears a poll and then nothing, just as if its own job had hung, which must be charged.

**Weighed, not built.**

- A gateway could supply the header for a name that it has seen poll two queues. But the header also says that the worker renews its leases. Without that, every such worker's hung job would run nine times for each attempt.
- A gateway could tell one dispatcher of the other's lease. But that lease may begin later, or come through another gateway.
- Before each charge, a dispatcher could ask all others whether that name or address has a lease open or lost there. That would be right. It needs a message to every dispatcher, and a verdict for when one is silent.

**Test.** `CrashSuspectsTest.norIfThePollerDoesNotSayHowManyQueuesItHas`, expected to fail.

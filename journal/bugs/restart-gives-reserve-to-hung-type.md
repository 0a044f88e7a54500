# After a restart, a hung type took the reserved slots

**Found by** an independent, model-run test that recorded workers' shares.

**How it showed.** A hung type held 30 of a worker's 32 slots. After a rolling restart it held all, and healthy types stopped until its jobs ended.

**Cause.** The next dispatcher knew nothing of the running jobs' types. A standby was offered all 32 slots, and a restarted dispatcher saw a pool of two. The hung type was untried there and seemed alone, so nothing was kept free.

**Fix.** A worker tells each dispatcher the types of its jobs that have run for a second and that this one did not start, or may have forgotten. The slot policy *adopts* them as running jobs, and keeps the reserve while it has any.
A type counts as slow if it holds over an eighth of the pool in this way, or has an old backlog too. A few stragglers do not condemn a healthy type.

Cancelling the hung jobs lost the reserve in the same way, with no restart, so a dropped lease of over a second is adopted too.

**Wrong guesses.** That the jobs arrive as strays. That is so only at the same node, and the standby, which is subscribed all along, must be told before it is needed.
And keeping the reserve from every old backlog: a healthy type whose jobs waited through the failover would be shut out for good.

**Cost.** Up to two small messages to the standby for each job of over a second, and 128 bytes there. A type that is alone leaves a sixteenth of the slots free until the adopted jobs have ended.

**Pollers** say nothing of running jobs, so [the shards speak for them](../left-leases.md). A hang that began less than a second before the failover is not covered.

**Tests.** `InheritedHangTest`, `MovedHangTest` and `SubscriptionTest`.

## A reserve of one poller (K79)

The next dispatcher gave it to the hung type. It cannot tell eleven pollers that hang from eleven that have died, and [a lone poller must be served](lone-poller-is-refused.md).

**Tried, and undone.** That promise is for jobs with no backlog. So the very last slot was kept from a type with seven adopted jobs and a backlog of over two seconds, if the pool had a type with none adopted.
That [stopped a healthy type at a lone poller](restart-stops-type-at-lone-poller.md). A briefing cannot carry the verdict, as a standby has no pool of pollers to hear it.

**Open.** In `MovedHangTest`, `theLastPollerIsKeptFromAHungTypeAtTheNextDispatcher` and `aReserveOfOnePollerIsKeptForATypeWhoseJobsKeepComing` are expected to fail.

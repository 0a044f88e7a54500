# A concurrency that was set later missed running jobs

**Found by** an independent, model-run test of limits, on real nodes.

**How it showed.** Ten long jobs outlived their dispatcher in a rolling restart. Another type of the queue had a rate. Under a `concurrency` of 10 that was then set, ten more started.

**Cause.** A shard lists a queue's leases once an epoch, and only those of types that have a concurrency then. No change of policy began a new epoch, and no dispatcher held those leases.

**Fix.** The issuer counts again whenever the set of types under a concurrency changes, whether by their own policy, the queue's, or a shared limit.

**Cost.** The queue's limited jobs wait for one count after such a change.

**Test.** `LateLimitTest`, for an own limit, for joining a shared one, and for a shared one that gains a concurrency. All three failed before.

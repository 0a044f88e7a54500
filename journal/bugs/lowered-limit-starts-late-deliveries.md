# Jobs that reached their worker late started together under a lowered limit

**Found by** a recorded run (8411), once in 16,876 starts, and then repeated on real nodes by an independent, model-run test.

**How it showed.** Packets to a worker were dropped for 3 s. Meanwhile five jobs of one key were leased to it, and `key_concurrency` went from 5 to 1. All five started together, 2.1 s after that was confirmed. Another run showed the like for `concurrency`.

**Cause.** The leases were on record before the change. The worker asked whether it might still start, but that check looked only at the job's expiry.

**Fix.** When a concurrency is set or lowered, the dispatcher ends the time in which its open leases under that limit may start. A check then gives the job back, as for one that has expired. Running jobs ask no such question, and go on.

**Cost.** One pass over a dispatcher's leases for each change of a policy or a limit.

**What it leaves,** from reading. If the dispatcher is lost too, the worker asks the shard, which does not know when the lease began.

**Test.** `LoweredLimitTest`.

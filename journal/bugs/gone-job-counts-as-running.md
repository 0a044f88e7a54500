# A dispatcher that was cut off counts a job as running after it has gone

**Fixed. Found by** simulator seed 5088010000164 at 299f3045, a storm in which the format is raised, with the check `STATS_EXACT`.

**How it shows.** Stats showed no unfinished job, but one running. Node 4 had given a poller a lease of 30 s at 8.6 s, and lost touch with the shard within a second. The shard wrote node 4 off at 9.9 s and sent the job to node 2. Node 4 still counted the lease at 32.7 s, long after the network had healed.

**Cause.** A dispatcher keeps its leases when a round ends, as a new leader may adopt them. It learns that it was written off from a `Close`, which is not repeated, or from the opening of a new epoch.
A shard that has no more use for that dispatcher opens none. So the lease counts until it runs out, or until the dispatcher forgets the shard, 30 s after it last heard from it. Only the count was seen to be wrong.

**Fix.** A dispatcher that has leases of a silent shard asks its replicas once a second, and a leader with no session answers with a `Close`. See [start-lease](../start-lease.md).
Leaving out the leases of a silent shard would have hidden jobs that do run during an outage.

**Test.** `WrittenOffLeaseTest.theJobIsNotRunningOnceTheDispatcherIsBack` failed before. The test beside it shows that the count is right 32 s after the cut, with a lease of 60 s.

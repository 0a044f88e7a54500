# A leader that wakes from a pause of its clocks dates plain jobs early

**Open. Found by** simulator seed 810001406 at 078c51e7.

**How it shows.** A leader stood still for 0.9 s with its clocks. Its peers were paused too, with their clocks running, so it kept the lead.
A job that was sent at 4,316 ms was dated 3,972. A purge of the jobs enqueued before 4,063, sent in the same moment, removed it.

**Cause.** `DatedMessages` holds a delay, an expiry or a retry until peers have confirmed the time. A plain enqueue does not wait, so until the first peer answers it gets the time at which the machine stopped.
A purge or a listing by age then takes the job for older than it is, by the length of the pause at most.

**Wrong guess.** That all three nodes' clocks had stopped, which would have been a stated limit. Only the leader's had.

| Option, weighed on paper | Against it |
|---|---|
| Hold plain enqueues too | A round trip more for every enqueue |
| Have the client send its time | Clients' clocks are not trusted anywhere else |
| Have followers refuse entries that are dated too early | It could work, at no cost in calm. It changes what a follower may refuse, which was too much to add at the end of a release |

**Test.** `PausedLeaderEnqueueTest`, which is expected to fail.

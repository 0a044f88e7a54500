# Open: one hung request holds a Go or Ruby client's other enqueues for 30 s

**Found by** reading, and then shown by an independent, model-run test of the clients.

**How it shows.** A proxy held one enqueue, and passed on everything else. The same client's next, unrelated enqueue took 29.5 s in Go and 29.7 s in Ruby.

**Cause.** One batch is under way at a time. The probes pass, so the try lasts for the client's own limit.

**Tried, and undone.** 14ab20ac0 had these clients pass a hung try [as Node.js and Python do](down-shard-ends-other-leases.md), under its floor. The next independent test then lost a confirmed edit in Go.
An edit that passed the hung request timed out, and so no longer held later jobs of its ID. The next edit was confirmed, and the first one's late copy replaced it, as the floor was still the hung request's.
That is worse than the wait. Such a job's ID and order key must stay held until the floor has passed it. Ruby had the same design, and was not shown to be safe.

Giving up the try and resending it with the waiting jobs was rejected on paper. It adds load to a cluster that is only slow, and makes doubtful the jobs that were about to be saved.

**Test.** None. 14ab20ac0 has the cases for `HttpMishapsTest`.

# More jobs started in a second than their rate

**Found by** reading the caveats of [limits.md](../../docs/using/limits.md).

**How it showed.** After a pause, a queue with three dispatchers started 211 jobs in a second under a rate of 200. Other tests saw 201 to 207 around faults.
Under one start in 200 s, a second job started after 150 s, once the nodes had restarted.

**Cause.** The issuer's bucket and the starts that dispatchers held came on top of a second's worth, and those starts never lapsed. A new issuer knew nothing of the last one's starts, and began with one in hand.

**Fix.**

- The issuer counts each start from when it hands it out until a second after it is known to be used (`StartWindow`). A dispatcher's starts lapse 200 ms after the issuer's last answer, or a second after the request, since a repeated answer let one more start in a test of partitions.
- An issuer that follows another waits those 200 ms, and begins with none in hand.
- A rate of under one a second cannot wait out its interval after every failover, as it might then never start. From cluster format 4 most shards log each of its starts first, with the horizon.

**Rejected.** Logging slow starts at the issuer's shard alone. A stand-in would then have to wait a whole interval, which may be a day.

**Cost.** A start is known to be used only at the dispatcher's next request, so a backlog gets a little less than its rate. In `SharingTest`, 20 s at 500 a second gave 9,511 starts on one dispatcher and 9,504 on three, and 39 at 2 a second.
A failover stops a rate for 200 ms and one interval longer. A slow rate's start waits for one round of logging, and after a failover comes up to 2 s late.
[A later fix](slow-rate-counts-unused-start.md) changed how slow starts are logged.

**No bug.** That each queue has the whole of a shared limit is the interface as it was asked for: one limit for the types of a queue.

**Test.** `LimitFailoverTest.aWideQueueKeepsToItsRateAfterAPauseInItsJobs` and `aSlowRateOutlastsARestartOfEveryNode`, and `SilentShardLimitTest.aSlowRateIsKeptByAStandInAndAfterIt`. All failed before.
`LimitFailoverTest` now allows no start over the rate, where it allowed a fifth.

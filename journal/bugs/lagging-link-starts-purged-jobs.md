# Behind a link that lags by seconds, a dispatcher starts jobs after their purge was confirmed

**Fixed** by [a start lease](../start-lease.md). **Found by** a check of bad links on real processes. What one node receives comes to lag by 4 s, and then what it sends is dropped. The lag alone is enough for starts up to 1.2 s late.

**How it shows.** Polls at that node got purged jobs for up to 2.4 s after the confirmation. One run with a lag of 2.6 s did not show it, nor did simulated lags of 50 ms to 1 s.
A record under load also showed completed jobs delivered again, and an early retry. By reading, cancels, `run_again` and pauses have the same window.

**Cause.** A shard that writes a dispatcher off waits 700 ms (`Drops.LAPSE_MILLIS`), as if its last feed arrived at once. The dispatcher counts its 600 ms of silence from when a feed arrives. So feeds that are still on their way keep its round alive.

**Attempt,** which was undone. The dispatcher also ended a round once its own connection to the shard's node had broken.
The test still failed, as the confirmation comes before the break. In one real run 8 jobs still started, up to 0.76 s late, against 14 and 1.61 s without it. In another the node had no jobs left by the cut.
That narrows the window by the luck of timing. It would also stop dispatch whenever any one class of connection breaks.

A longer wait at the shard is no fix either. Each unacknowledged heartbeat can keep the round alive for 600 ms, so a safe wait is about 7 s after a write-off, at every failover.

**The design that would work** makes a round a lease. Each feed and heartbeat names the last demand that the shard has taken. The dispatcher starts jobs only until a fixed time after it *sent* that demand, and the shard waits that long from when it took it. No delay can stretch that.
It needs a new field in `Feed` and `Beat`, and the old rule towards earlier releases. Dispatch would stop wherever a round trip outlasts the lease, so its length has to be measured on busy machines.

**Test.** `RemovedJobTest.norDoesOneThatHearsItsShardFourSecondsLate`, which failed before. `norOneThatHearsItOnlyALittleLate` is its control.

# A good job waits among the held jobs of a failing type

**Open** for a job amid bad ones, and fixed for one behind them. **Found by** a model's comparison of promise 5 with the manual.

**How it showed.** A good job waited 73 s behind 200 bad ones, beside idle workers. At two probes a second, a bad batch of 10,000 would have stopped its type for over an hour.

**Cause.** After 20 failed first attempts the type was only probed, in order.

**Fix.** Every other probe is of the newest job. The dispatcher already asked each shard for a failing type's retries five times a second, and that pull now brings the shard's newest job too, if none is at hand.
Each success lets at least 20 more of the oldest jobs fail, so the bad batch drains as well.

**Not taken.** Letting fresh jobs flow to the dispatcher while the type fails. In an outage every job would then be sent twice.

**Left.** A good job cannot be told from a bad one without running it. Starting each within a second means starting all of them, which is to have no breaker. The newest job is also found only while it is in the shard's memory, and was not delayed.

**Tried (K80).** With probes at most 5 ms apart, the good job amid 200 starts in time. But `outage` then failed all of six seeds, with 3 failed calls a job against 0.053.

**Tests.** `BadBatchTest`, and in `BlindSpotsTest` the good job behind many. The one amid many is expected to fail.

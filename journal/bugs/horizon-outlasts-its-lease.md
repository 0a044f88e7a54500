# A long lease that had ended still held up limited jobs

**Found by** the design of [the horizon](../limits.md#a-shard-without-a-majority).

**How it showed.** One limited job had a lease of 12 hours, and finished. If a shard lost its majority within those hours, the queue's limited jobs waited for that shard or for the rest of the time.

**Cause.** A horizon only rose.

**Fix.** From cluster format 4, a shard that knows of a horizon over 45 s ahead asks for a *review* every 10 s. Each shard lowers its own horizon to its last open lease, and logs the review's number.
Once all have answered, the issuer's next raise replaces the common horizon. Grants and raises carry a review's number, so one that was still on its way cannot undo this.
A shard is also granted only what it asked for, and no longer another's 12 hours.

**Rejected.** Lowering as part of a new count is less code. But a count while a shard is silent brings on the very wait that is to be avoided. A review that gets no answer holds up nothing.

**Cost.** While a queue's horizon is distant, each shard logs two small records every 5 to 10 s. One that has a long lease and no recent one also looks through its jobs in memory.

**What remains.** It takes up to two reviews, about 20 s, and every shard. A shard that is lost before then is waited for as before. [A later fix](long-lease-holds-up-silent-shard.md) tells whose a long lease was.

**Test.** `SilentShardLimitTest.aLongLeaseThatHasEndedHoldsUpNoOtherShard` failed before. `oneThatIsStillOpenKeepsItsSlotThroughReviews` guards the limit. The simulator has no lease long enough for a review.

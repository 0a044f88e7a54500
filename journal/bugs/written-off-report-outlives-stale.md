# A lease was recorded after its shard had called it stale

Fixed. **Found by** the simulator's `STALE_IS_FINAL`, at seed 202494 of a0eb3823.

**How it showed.** A worker's check before the start of a limited job was answered `stale`. Its give-back was then confirmed, and an extension would have been too.

**Cause.** The dispatcher's report of the start had reached the shard, and waited there for a horizon. The dispatcher was then written off, which makes the shard the lease's judge. The shard had no record of the lease, so it refused the worker.
A dispatcher that is written off keeps its jobs until it lapses. So when the horizon came, the waiting report still counted as the holder's, and the lease was recorded.

**Fix.** A dispatcher that is written off vouches for no lease, even by a report that came earlier. That report is then as good as lost on the way.

**Wrong guesses.** That the run's clock faults had a part in it, and that the give-back passed for a resend, as in [an earlier bug](refused-start-is-not-final.md).

**Test.** `WrittenOffDispatcherTest.aStartThatTheShardHasCalledStaleIsNotRecordedAfterAll`. The seed passes with only this change.

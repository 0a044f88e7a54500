# Open: a cut link uses up the start of a slow rate

**Found by** an independent, model-run attempt to break 025a3f52. Its parent does not have it.

**How it shows.** One link was cut for 6 s. Of 720 first jobs of hourly types, 32 at a Java worker and 45 at HTTP pollers had not started 40 s after it was back. They ran once the rate was raised.

**Cause, from reading.** The claim to a start goes round the cut, but the lease's record does not. `Leases.stop` then counts the start as used, because an extension is pending.

**Test.** `UnusedStartTest.norDoesOneWhoseRecordACutLinkHeldUp` is expected to fail. The dispatcher answers the worker `unknown` and the shard `stale`, so only the shard knows that the job never started.

No fix has been tried. Calling every such start unused could pass the rate, where the record arrived and only its answer was lost. [The bug that 025a3f52 fixed](slow-rate-counts-unused-start.md) had the same effect after a plain restart.

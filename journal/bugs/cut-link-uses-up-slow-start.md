# A cut link used up the start of a slow rate

**Found by** an independent, model-run attempt to break 025a3f52. Its parent does not have it.

**How it shows.** One link was cut for 6 s. Of 720 first jobs of hourly types, 32 at a Java worker and 45 at HTTP pollers had not started 40 s after it was back. They ran once the rate was raised.

**Cause, from reading.** The claim to a start goes round the cut, but the lease's record does not. `Leases.stop` then counts the start as used, because an extension is pending.

**Fix (K92).** Calling every such start unused could pass the rate, where the record arrived and the worker then asked the shard. So that decision now has one owner. Under a slow rate a shard answers such a check `unknown`, and only the dispatcher can let the job start.
If it has not done so when the lease ends, it takes the start back. It relies on this from cluster format 6, when no shard of 0.3.0 is left.

**Cost.** A job whose dispatcher dies between the record and the answer no longer starts, and its start counts.

**Tests.** `UnusedStartTest.norDoesOneWhoseRecordACutLinkHeldUp` and `aShardAllowsNoStartThatTheDispatcherWouldTakeForUnused`.

# A job that was cancelled while it ran freed its slot at once

**Found by** reading the caveats of [limits.md](../../docs/using/limits.md).

**How it shows.** Under a `concurrency` of 1, a second job starts while the cancelled one's handler, which learns of it at its next renewal, still runs.

**Cause.** A limit counts the leases in the log, and a cancellation removes the job with its lease. So do a purge, and the late completion of an earlier lease.

**Fix.** From cluster format 4 the shard first notes the lease in the queue's `Fence`, and counts it until its worker reports an end or it would have run out. The dispatcher could not keep the slot, as any new count would free it.
A stand-in would have been a new kind of stored job, which a count could only find by reading all the others.

**Cost.** A worker that drops a cancelled job without a report holds the slot for the rest of the lease.

**Test.** `LimitFailoverTest.aJobThatIsCancelledWhileItRunsKeepsItsSlotUntilItsWorkerKnows`, and those after it.

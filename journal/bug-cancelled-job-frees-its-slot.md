# Open: a job that is cancelled while it runs frees its slot at once

**Found by** reading the caveats of [limits.md](../docs/limits.md).

**How it shows.** Under a `concurrency` of 1, a second job starts while the cancelled one's handler, which learns of it at its next renewal, still runs.

**Cause.** A limit counts the leases in the log, and a cancellation removes the job with its lease.

**Weighed, not built.** The dispatcher could keep the slot, but any new count would free it. A record that stays in the log until the lease ends would be exact, and is a new kind of stored job.
A wide queue's brief excess over its rate was not looked at.

**Test.** `LimitFailoverTest.aJobThatIsCancelledWhileItRunsKeepsItsSlotUntilItsWorkerKnows`, expected to fail.

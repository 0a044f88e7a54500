# A job that was removed while it had no concurrency kept no slot

**Found by** reading the fix of [a late limit](silent-shard-forgets-late-limited-lease.md), and by an independent, model-run test of limits.

**How it showed.** Five jobs ran, their queue was purged, and a concurrency of 5 was set. Five more started. The same held for a job that was cancelled while its limit was lifted.

**Cause.** A shard kept a removed job's slot only if its type had a concurrency at that moment.

**Fix.** It keeps the slot of any recorded lease. A count includes it, and the horizon is raised for it, once the type is limited.

**Cost.** Removing a job that has run for a second logs its queue's fence, limited or not. No limit bounds such slots, so a shard keeps 1,024 of them for a queue.

**Second fix.** That cap, and a job that was removed in its first second, before its lease was on record, still let a later concurrency be passed. [The state `Ending`](../job-lifecycle.md#removed-jobs-that-still-run) has no cap, and lasts until the dispatcher has said whether the job had started.

**Tests.** `ChangedLimitTest.aFirstConcurrencyCountsAJobThatWasRemovedWhileItRan` and `SilentShardLimitTest.soDoesOneThatWasCancelledWhileItsLimitWasLifted` failed before the first fix. `EndingJobTest.aJobThatIsRemovedInItsFirstSecondKeepsItsSlot` and `anyNumberKeepTheirSlots` failed before the second.

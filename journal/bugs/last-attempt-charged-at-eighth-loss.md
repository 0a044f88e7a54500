# A job on its last attempt was charged at its eighth loss

**Found by** an independent check, as a lead. With no retries, a job that was lost with its node became a dead letter at its eighth loss. The guarantees say the ninth.

**Cause.** `LeaseRules.lapse` counted a last attempt's first loss as two, which made the job a suspect at once. That dates from when a lapse charged any suspect, and outlived [that rule](suspects-charged-across-a-drain.md).

**Fix.** Each loss counts as one.

**Cost.** Such a job can kill one more node, and is kept apart from its second loss, like any other.

**Tests.** `CrashSuspectsTest.aJobThatKillsItsDispatcherTooIsChargedInTheEnd` allowed eight or nine. It now demands nine, and failed without the fix. `WorkerCrashTest` had the wrong count written in, and now has the documented one. The case was not rerun on real processes.

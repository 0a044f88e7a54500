# A job that was confirmed as cancelled started at a dispatcher that the last leader had written off

**Found by** reading the fix for [completed-job-starts-at-lost-dispatcher](completed-job-starts-at-lost-dispatcher.md).

**How it showed.** A dispatcher could hear but not speak, and its shard gave up on it. The leader then died. Its successor confirmed a cancellation at once, and a poll at that dispatcher still got the job.
Completions and replaced payloads wait in the same place.

**Cause.** A dispatcher may start jobs for 700 ms after a write-off. Only the leader's memory held that time, while the log dropped the dispatcher at once. A split's child knew nothing of it either.

**Fix.** The log names the dispatcher until the 700 ms are over, under a new epoch. A successor thus treats it as any other that may hold jobs, and adopts none of them. A split waits as long. No format changed.

**Wrong guess.** With three nodes it does not show, as the successor needs the silent node's vote. Nor does it if the dispatcher hears the successor, whose first word makes it drop everything.

**Cost.** After a change of leader within those 700 ms, older jobs wait for a second write-off, which takes up to about a second more. A split can wait 700 ms.

**Test.** `RemovedJobTest.norIfItsShardLosesItsLeaderJustAfterGivingUpOnTheDispatcher`, and `SessionsTest.aSplitWaitsUntilADispatcherThatWasWrittenOffCanStartNothing`. Both failed before.

# A panic in a Go bulk call overrode each job's own failure

**Found by** an independent, model-run test of the clients.

**How it showed.** A handler set `job.Err` to a permanent failure and to a snooze, and then panicked. Both jobs were charged and retried.

**Cause.** A panic had a path of its own to the outcomes, which never read `job.Err`.

**Fix.** A panic, or the goroutine's exit, becomes the call's error, and there is one path.

**Test.** `TestAPanicLeavesEachJobItsOwnFailure`.

**Cost.** None.

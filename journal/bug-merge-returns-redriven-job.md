# A merge brings back a redriven job that has finished

**Found by** an independent, model-run test of [the fix for redriven jobs](bug-backup-doubles-redriven-job.md).

**Open.** Restored jobs die, are redriven and complete under `remember_ms`. `restore --merge` then adds each as a `displaced` dead letter. A backed-up dead letter that was redriven and completed returns with its old error.

**Cause.** The stand-in that remembers the ID has the redrive's time, and not the time at which the payload was first enqueued. So a merge takes it for another, later job.

**What it costs.** No job is lost, and none runs by itself. But a redrive of that dead letter runs the job again.

**No fix was tried.** The stand-in would have to store the first time too, which only the job's record has.

**Test.** `MergeTest.aSecondMergeLeavesOutARedrivenJobThatIsRememberedAsCompleted` is expected to fail. The test before it passes with no redrive.

# A merge brings back a redriven job that has finished

**Found by** an independent, model-run test of [the fix for redriven jobs](backup-doubles-redriven-job.md).

**How it showed.** Restored jobs die, are redriven and complete under `remember_ms`. `restore --merge` then adds each as a `displaced` dead letter. A backed-up dead letter that was redriven and completed returns with its old error.

**Cause.** The stand-in that remembers the ID has the redrive's time, and not the time at which the payload was first enqueued. So a merge takes it for another, later job.

**What it costs.** No job is lost, and none runs by itself. But a redrive of that dead letter runs the job again.

**Fix.** A stand-in [names its payload](../payload-identity.md).

**Test.** `MergeTest.aSecondMergeLeavesOutARedrivenJobThatIsRememberedAsCompleted`.

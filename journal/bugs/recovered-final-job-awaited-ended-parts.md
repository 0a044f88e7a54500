# After a recovery, final jobs awaited parts that had ended

**Found by** an independent, model-run test of the operator's tools on real nodes.

**How it showed.** After a merge, the runbook for a mistaken purge, an accepted loss or a salvage, every final job of the test showed too few ends, and had seven days to wait.

**Cause.** A final job came back with an older bitmap, or none, and each end had been told only once. A merge's redrive also dropped its failures. An accepted loss removed finished parts without telling their batches.

**Fix.** A final job that is redriven or imported, or is older than a loss, makes a [roll call](../roll-calls.md) of its uncompleted parts. An accepted loss leaves parts to run again. Where no shard shows an end, the job becomes a dead letter after five minutes and names the parts, and a redrive by key runs it.
It cannot run unasked then, as a completion with no trace looks like a part that was never sent.

**Test.** `RollCallTest`, from `aMergedFinalJobKeepsItsFailures` on, and `LostFinishesTest.aPartWhoseCountWasLostRunsAgain`.

**Cost.** After an accepted loss a part may run that had been cancelled, and a batch whose parts come over five minutes apart dies once. So may one at the upgrade, in a cluster that has ever accepted a loss.

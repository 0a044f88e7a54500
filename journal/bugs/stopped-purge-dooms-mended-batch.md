# A stopped purge doomed a batch whose parts were sent again

**Found by** an independent, model-run test of the roll calls, on real nodes.

**How it showed.** A purge took some parts and stopped. All were sent again and ended, one of them dead. Final jobs with `after: finished` did not run, and were due to die an hour later.

**Cause.** A final job kept the mark that a purge selects it until it was redriven, and any failure then had it wait for that purge.

**Fix.** The mark goes when the batch's last cancelled part is counted as anything else (`BatchState.with`). A purge that takes another part sets it again.

**Limit.** The bits do not say who cancelled a part. While one that was cancelled by hand remains, the mark stays, and the job becomes a dead letter that a redrive runs.

**Test.** `RollCallTest.aStoppedPurgeIsForgottenOnceWhatItTookHasRun`.

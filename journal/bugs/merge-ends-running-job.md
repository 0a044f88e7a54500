# A merge ended the run of a job that had changed in the other cluster

**Found by** reading, in an independent, model-run test of the merge, and then shown in a unit test.

**How it showed.** A job ran here under a lease of an hour, and had been redriven or edited in the backup. After the merge it waited again, so a second worker could start it at once.

**Cause.** A later stage always took the place of the earlier one, as a new job.

**Fix.** A job that may be running stays. It takes a newer payload as it would by `run_again`, and that payload keeps its own lineage.

**Cost.** If that job is edited here too before it finishes, the shard forgets the edit that the merge brought. Another merge of that backup then keeps both payloads, as for edits in two clusters.

**Test.** `MergeTest.aRunningJobGoesOnThoughItHasChangedThere`.

# A redrive made the recipe for ordered edits write the older text

**Found by** an independent, model-run test of the recipes.

**How it showed.** Each message's first edit died, and its second was indexed. After a redrive, 10 of 10 messages had their older text again.

**Cause.** The manual says to turn away a write with a lower `sequence`. But a redrive, a restore and a salvage each gave a job a new one, above those of later edits.

**Fix.** A job keeps its `sequence` for life. A shard that takes in such a job, dead letter or record gives only higher ones from then on.

**Cost.** A redriven job joins the end of its line with its old number, so a worker can see a key's numbers fall. A backup has no trace of jobs that finished without a record, so a restored cluster passes their numbers only by its clock, as before.

**Tests.** `RedriveTest.anOrderedJobKeepsItsSequence` and `.itDoesSoInARestoredClusterWhoseLaterJobsGetHigherOnes`. The reference model had demanded new numbers, and now demands the old.

# A salvage gave an edit to an older job with its ID

**Found by** an independent, model-run test of salvage.

**How it showed.** With one copy and an unreadable index, 50 dead letters were gone. Their IDs had passed to new jobs, which had been edited.

**Cause.** Only the index said whose a later payload was. Without it a dead letter looks unfinished, and `Merger` gave it any later payload that arrived before that payload's own job.

**Fix.** From cluster format 6 a later payload stores `ownerMillis`, the enqueue time of its job's own record. For an older payload the salvage takes that from the old index or log. A payload replaces only the job that it names. One that names none counts as a later job, so the earlier becomes a `displaced` dead letter.

**Not chosen.** Comparing type and tenant misses an ID that is used again for the same work. Reading records in order fails when the owner's file has gone and a kept segment still has its edit. A whole `Lineage` would need a read of the first payload at each edit.

**Cost.** A field in each edit's record. For edits from before format 6, an unreadable index leaves a dead letter of each replaced payload that is still on disk.

**Tests.** `SalvagedPayloadTest.anEditThatIsReadBeforeItsJobGoesToNoOther` failed before the fix. `belowFormatSixTheIndexSaysWhoseAnEditIs` guards older data.

# A salvage deleted a dead letter that a merge had displaced

**Closed**, with all that it left, by [an import only adds](../import-only-adds.md). The rest describes the design before that.

**Found by** an independent, model-run test of salvage.

**How it showed.** 20 jobs were edited in two clusters and merged. The later edits completed under `remember_ms`, and the earlier were `displaced` dead letters. With one copy, the loss of the index took all 20.

**Cause.** With no index a letter looks unfinished. `Merger.takeStandIn` took any such job for an edit of the completed one if it dated from between that one's enqueue and its last edit. `accountsFor` left out an arriving edit by the same guess. Both assumed that an ID has one job at a time, which a merge breaks.

**Fix.** The guess is gone. A remembered ID ends only what its lineage covers, the record with its own enqueue time, and edits that name that record as their owner. Any other earlier job becomes a `displaced` dead letter.

**Cost.** An edit from before cluster format 6 names no owner. If the index cannot be read, the replaced edits of such a job that has completed are now dead letters. They do not run.

**What stays.** By reading, a salvage still takes two records of one ID for one job if they were enqueued, or died, in the same millisecond. That was not run.

**Tests.** In `SalvagedPayloadTest`, `aRememberedIdTakesNoLetterThatAMergeDisplaced` and `norTheEditOfALetterFromWithinItsJobsLife` failed before. `aRememberedIdEndsEveryEditOfItsOwnJob` guards against keeping too much.

# A merge deleted a waiting job for a remembered ID

**Found by** an independent, model-run test of backups.

**How it showed.** 50 of 50 waiting jobs were gone after the merge of a backup that held only remembered IDs.

**Cause.** That of [the earlier job](merge-drops-earlier-job.md). A remembered ID counted as a later job.

**Fix.** In a restore a remembered ID ends no job. In a salvage it ends only the job that it stands for.

**Test.** `MergeTest.aRememberedIdEndsNoJob`.

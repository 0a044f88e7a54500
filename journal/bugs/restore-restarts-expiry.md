# A restore restarted the expiry of a job

**Found by** an independent, model-run test of the operator's tools. A released job, and a payload that had waited for an older run, started 3 s after their deadlines.

**Cause.** The time from which an expiry counts was in neither a backup nor a salvaged job, so it counted from the release or the end of the run.

**Fix.** Both carry it. A backup does so from its format 2, which needs cluster format 4.

**Test.** `MergeTest.aJobKeepsItsDeadline`.

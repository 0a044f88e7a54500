# A second merge ran a replaced payload after its replacement

**Closed**, with all that it left, by [an import only adds](../import-only-adds.md). The rest describes the design before that.

**Found by** an independent, model-run test of backups and merges. A merge gave running jobs payload v2, the cluster replaced that with v3, and the next merge brought v2 back.

**Cause.** Only v2's record told of the other cluster's edit, and v3 dropped that record. v3's lineage was built on the job's first record, and so did not replace v2.

**Fix.** The job's status keeps a copy of the merged payload's lineage, and each later payload builds on it. Reading the record instead would have cost every repeated `run_again` a read.

**Cost.** It is a new stored field, so it needs cluster format 6. Below that the bug remains.

**Test.** `MergeTest.aPayloadThatAMergeGaveARunningJobStaysReplaced`. `alsoInAClusterBelowFormatSix` is expected to fail.

# A plain restore deleted a waiting job for a remembered ID

**Found by** an independent, model-run test of backups.

**How it showed.** A dead letter was completed late, while a newer job had its ID. The newer job was missing from the restored cluster.

**Cause.** [That of a merge](merge-remembered-id-drops-job.md).

**Fix.** The same.

**Test.** `MergeTest.aRememberedIdEndsNoJob`.

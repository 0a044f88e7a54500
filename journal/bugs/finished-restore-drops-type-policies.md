# Finishing an interrupted restore dropped the types' own policies

**Found by** an independent, model-run test of the fix for [merge-deletes-dead-letters](merge-deletes-dead-letters.md).

**How it showed.** A restore was interrupted while it set policies. After `--merge`, 299 of 400 were missing, and 8 jobs ran under a `concurrency` of 1.

**Cause.** The queues' policies were set first, as the smallest. The merge took them for the cluster's own, and dropped whatever a type could inherit.

**Fix.** Types are set before queues. A type also gets its setting if its queue has the same value on both sides and the cluster has no job of that type. Equal queues alone were rejected as the rule, since that could loosen a limit on the cluster's own jobs.

**Cost.** A merge looks for jobs of each such type.

**Test.** `BackupTest.aMergeBringsATypesOwnSettingsButChangesNoneUnderAJob`. No project test checks the order.

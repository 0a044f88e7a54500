# A merge into a paused queue dropped the backup's paused types

**Found by** an independent, model-run test of the fix for [merge-deletes-dead-letters](merge-deletes-dead-letters.md).

**How it showed.** An operator paused a queue, merged and resumed it. All 20 jobs of a type that the backup had paused ran.

**Cause.** `PolicyMerge` dropped a type's setting whenever the type inherited one. An equal value looked redundant, but it matters once the queue's changes.

**Fix.** An equal value or a pause becomes the type's own. Reading showed a second gap: only the cluster's order keys were spared a higher `key_concurrency`. Now a merge is refused for the backup's too.

**Tests.** `BackupTest.aMergeBringsATypesOwnSettingsButChangesNoneUnderAJob` and `aMergeIsRefusedIfItWouldLoosenTheBackupsOrderKeys`.

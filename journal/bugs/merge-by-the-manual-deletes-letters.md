# Following a refused merge's advice deleted the backup's dead letters

**Found by** an independent, model-run test of the fix for [merge-deletes-dead-letters](merge-deletes-dead-letters.md).

**How it showed.** Both sides kept a queue's letters for 5 s, and the backup kept one type's for 30 days. The operator raised the queue's time, merged and put it back. None of 50 letters was left.

**Cause.** That of [merge-lifts-backups-pause](merge-lifts-backups-pause.md): the type lost its own setting.

**Fix.** The type keeps an equal value. That alone fails if the queue's time is raised further, so a merge is refused if a job of the backup would lose its type's own `keep_dead_ms` or `expires_in_ms`.

**Cost.** Such a merge needs a policy to be set first, even if the queue's longer time was there to stay.

**Tests.** `BackupTest.aMergeBringsATypesOwnSettingsButChangesNoneUnderAJob` and `aMergeIsRefusedIfLettersWouldLoseTheirTypesOwnTime`.

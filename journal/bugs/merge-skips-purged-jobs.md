# A merge skipped jobs that had been purged after a partial restore

**Found by** an independent, model-run test of recovery. An operator who purged a restore that was cut short, and merged the backup again, got only its rest, and was told that all of it was restored.

**Cause.** The [place of the restore](merge-reruns-finished-jobs.md) outlived the purge, and a purged job looks like one that has finished.

**A wrong fix.** At first the client deleted all such places before any purge. A purge of an unrelated queue then made the merge run every finished job again. A purge by single steps, or by a token for one queue, left the place, and any failure to delete it was ignored.

**Fix.** Each shard notes, for its last 32 types, the span of enqueue times that purges and deletions of dead letters have removed, and when. A merge offers the jobs before its place again, and a shard takes only those in a span that was purged since that restore began. A purge needs nothing of the control group.

**Cost.** A merge sends the whole backup. A job that had finished runs again if jobs of its type from both before and after it were purged, [or any that were made since the restore began](merge-skips-moved-then-purged.md), or if the purge took over 32 types. Below cluster format 4 shards keep no such notes, so a merge takes the whole backup.

**Tests.** `PurgeNotesTest`; `BackupTest.aMergeBringsBackTheJobsOfAPartialRestoreThatWerePurged`, and the two after it.

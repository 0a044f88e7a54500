# A merge skipped jobs that had been purged after a partial restore

**Found by** an independent, model-run test of recovery. An operator who purged a restore that was cut short, and merged the backup again, got only its rest, and was told that all of it was restored.

**Cause.** The [place of the restore](bug-merge-reruns-finished-jobs.md) outlived the purge, and a purged job looks like one that has finished.

**Fix.** A purge, or a deletion of dead letters, first deletes such places. The next merge then takes the whole backup.

**Cost.** One more round trip for each purge. After any purge, that merge also brings back the restored jobs that have run. A token with no right on `tidewater.restore`, a client of an earlier release, a control group that is down, or a restore that is still running leaves the place, which must then be deleted by hand.

**Test.** `BackupTest.aMergeBringsBackTheJobsOfAPartialRestoreThatWerePurged`.

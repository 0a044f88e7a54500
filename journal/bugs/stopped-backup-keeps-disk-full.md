# A backup that was stopped kept a drained cluster full for ten minutes

**Found by** an independent, model-run test of the operator's tools, on real processes.

**How it showed.** After Ctrl-C on `tidewater backup`, 13,000 parts completed, and another queue's jobs were refused as `quota_exhausted` for 593 s.

**Cause.** The hold lasted ten minutes, and only a backup that succeeded ended it. Nothing was freed while any hold existed.

**Fix.** A backup ends its hold however it ends. The hold of a killed program lapses after 45 s, by a time that is logged. Each record goes as soon as no hold covers it. A shard that is short of room also ends a hold that keeps a quarter of its bytes.

**Test.** `BackupCutTest.aBackupThatIsNotHeardFromFreesItsRoomWithinAMinuteAndCannotGoOn`.

**Cost.** A backup whose reader takes under 16 KB in 45 s fails, where it had ten minutes for a page.

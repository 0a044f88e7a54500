# Of two joined backups, only the first was restored

**Found by** reading, and shown by an independent, model-run test of the operator's tools.

**How it showed.** A file had a backup of 100 jobs and behind it one of 200, as `curl >> FILE` leaves it. `restore` exited 0 with the older 100.

**Cause.** `BackupReader` stopped at the first end, and did not look at what followed.

**Fix.** Any byte behind the end is damage. A file is refused before anything changes. An upload, which is read once, leaves the cluster closed as any damage does.

**Test.** `RestoreAndMergeTest.aFileWithBytesBehindTheBackupsEndIsRefusedBeforeAnythingChanges`.

**Cost.** A Java program that restores from a stream must end that stream where the backup ends.

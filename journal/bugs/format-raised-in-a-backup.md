# A backup went on in its old format after `raise-format`

**Found by** reading.

**Cause.** The file's format is in its first line. Jobs that were snoozed after the raise have a mark that this format cannot hold, so it was dropped, and a restore would [have to guess](restore-confuses-snooze-and-delay.md).

**Fix.** Such a backup fails before its last part, and says to take it again.

**Test.** `BackupTest.aBackupFailsIfTheFormatThatItBeganInIsLeftMeanwhile`.

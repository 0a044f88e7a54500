# A merge skipped jobs that were purged before the format was raised

**Found by** a lead from an independent, model-run test, which a test then confirmed: 5,808 of 14,000 jobs came back.

**How it showed.** A restore was cut short at cluster format 3, and purged. After `node raise-format`, a merge brought only the rest of the backup, and reported all of it as restored.

**Cause.** The restore kept its place at any format, but shards [note purges](merge-skips-purged-jobs.md) only from format 4. The merge looked at the format of its own time.

**Fix.** A restore that begins below format 4 keeps no place.

**Cost.** The merge then takes the whole backup, as it would have before the raise.

**Test.** `BackupTest.andThoseThatWerePurgedBeforeTheFormatWasRaised`.

# A merge brought completed jobs back as dead letters that a redrive ran

**Found by** an independent, model-run test of the operator's tools, on real processes.

**How it showed.** 50 letters in a backup were redriven and completed under `remember_ms`. After a merge, a routine `dead redrive --queue` ran all 50 again.

**Cause.** Only a salvaged letter was checked against its ID's remembered completion.

**Fix.** A bulk redrive also skips a merged letter while its ID is remembered as completed. A redrive by key runs it.

**Turned down.** To leave the letter out could lose it, as the completed job may be another with that ID. To make it a salvaged one would have the manual's last step delete it.

**Test.** `MergeTest.aMergedLetterThatHasCompletedSinceRunsAgainOnlyIfItsKeyIsNamed`.

**Cost.** A merged letter needs `--key` also if the remembered job was a different one.

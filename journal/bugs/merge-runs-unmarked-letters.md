# A bulk redrive ran the letters that a merge brought from a 0.3.0 backup

**Found by** reading, when [imports were made to only add](../import-only-adds.md).

**How it showed.** Such a letter does not say whether `run_again` had replaced its payload. After a restore a bulk redrive skips it, but after a merge it ran, perhaps with an outdated payload.

**Cause.** The mark for a restore is one time for the whole cluster, which a merge cannot move without marking the cluster's own letters.

**Fix.** From cluster format 8, a merge marks each such letter (`Sequel.UNKNOWN`), and only a redrive by key runs it.

**Test.** `StoredBackupTest.aMergedLetterWhosePayloadMayHaveBeenReplacedRunsOnlyByItsKey`.

**Cost.** None but the key. A merge into a cluster that is still at format 7 marks nothing.

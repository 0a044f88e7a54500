# A merge doubled finished records, and pushed out newer results

**Found by** an independent, model-run test of backups and restores.

**How it showed.** Two backups held the same 380 results. After both were merged, the cluster's own 30 had been dropped for want of room.

**Cause.** `Restores` appended each record without looking for it.

**Fix.** It first reads the latest record of each ID (`KnownEnds`), and adds only a later one.

**Test.** `MergeTest.aFinishedRecordIsKeptOnce`.

**Still open.** If the records of both clusters do not fit, they are dropped in order of arrival, so the cluster's own go before older ones of the backup. Dropping tables by time was considered and not built: a table mixes both kinds, and an older record of an ID could outlive its latest.

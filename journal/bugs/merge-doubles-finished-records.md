# A merge doubled finished records, and pushed out newer results

**Found by** an independent, model-run test of backups and restores.

**How it showed.** Two backups held the same 380 results. After both were merged, the cluster's own 30 had been dropped for want of room.

**Cause.** `Restores` appended each record without looking for it.

**Fix.** It first reads the latest record of each ID (`KnownEnds`), and adds only a later one.

**Test.** `MergeTest.aFinishedRecordIsKeptOnce`.

**What that left.** If the records of both clusters did not fit, they were dropped in order of arrival, so the cluster's own went before older ones of the backup. Dropping whole tables by time does not work: a table mixes both kinds, and an older record of an ID could outlive its latest.

Now a replica picks a time, and drops all records up to it from the first table on, until the rest fit. A table that also has later ones is written again without them. The tables' times are read at the start, so nothing new is stored. `FinishedJobsTest.olderOnesFromAMergeGoBeforeTheClustersOwn` shows it.

**Cost.** The records may be half over their room while such tables are rewritten. Past that, or on a full disk, the first table goes whole, as before.

**A merge could outrun that,** as a tester suspected. With large writes and a backup of several shards, all 40 of the cluster's own records went. A replica now writes no restored records while older ones are being picked out, which holds the merge back, and what it has just written does not count towards that half. So the records may also be over by a restore's last write in each shard. `FinishedJobsTest.alsoIfTheyComeFasterThanTheyAreDropped` shows it.

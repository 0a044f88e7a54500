# A backup left out damaged results, and said nothing

**Found by** reading, after the same mistake [in a split](early-start-gives-up-on-results.md). It was then shown in the simulated world.

**How it showed.** With two replicas damaged and the whole one silent, a backup held 94 of 100 results. With all three damaged it held 93. Both counted as whole.

**Cause.** Once a mend has failed, reads do without what is damaged, so that look-ups go on. A backup read like a look-up.

**Fix.** Records are treated as unfinished jobs are. While a peer may yet supply one, the shard has the backup ask again. Once every replica has failed to, the page says how many are lost, and `backup` reports them and exits 1.

**Cost.** A backup fails if the node that may have the whole copy stays down, or on 0.3.0, past the client's timeout. Each backup exits 1 until a table that nobody can mend has expired, as a damaged record's own time cannot be read.

**Left.** The count is an advisory field, so a program of 0.3.0 waits too, but does not report what no replica has.

**Tests.** `FinishedJobsTest.soDoesABackup` and `aBackupSaysHowManyNoReplicaCanSupply`. Both failed before.

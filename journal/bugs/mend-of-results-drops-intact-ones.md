# Mending one sector dropped most of a table's results

**Found by** an independent, model-run test of the core.

**How it showed.** One sector of a table of finished jobs was zeroed, on a node that had been down for half a minute. After the mend, 85 of about 100 results gave 404, and none was counted as dropped.

**Cause.** A leftover of [the fix for damaged results](damaged-results-stop-cluster.md). A mend bounded its memory by dropping the oldest records past twice the table's count. The peers still had many expired records in that range, and these pushed the live ones out.

**Fix.** A mend takes only the records that `Lifetimes` says are needed, and only of the table's own hashes. It never drops one from its first readable record on.

**Test.** `FinishedJobsTest.aMendKeepsThemThoughThePeersStillHaveManyThatHaveExpired`, which failed before the fix.

**Cost.** Each page from a peer takes a turn in the pool of reads. Where every peer has gaps too, a table whose unreadable records have expired now stays unmended.

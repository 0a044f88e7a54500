# After a salvage, every past tick made its job again

**Found by** an independent, model-run test of schedules: 41 of 41.

**Cause.** A shard that started again empty had no notes of its ticks, and so began at each schedule's first.

**Fix.** An only copy opens with the notes in its old log or index, so ticks that fell due while it was down are made once. If neither has them, it starts a second before the log's last job.

**Skipped ticks (K111).** With no such job, or with several copies that were all lost, it started from now, and the ticks of the outage left no trace. A lost copy may have made any of them, so from cluster format 6 they become salvaged dead letters.
They run from the last tick in the leader's old files to the shard's opening, which `Ticked` records for later leaders. A tick whose job another node salvages later can have two letters.

**What it leaves.** With no old files nothing says when the outage began, so the letters start from when the leader opened its empty replica. Going further back by a guess would offer for redrive ticks that ran long ago.

**Tests.** `DamagedIndexTest.eachTickStillMakesExactlyOneJob`, `TicksOfAnOutageTest`.

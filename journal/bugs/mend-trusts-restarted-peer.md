# A mend of results ended at a peer that had dropped them

**Found by** reading, as a lead from [another bug](early-start-gives-up-on-results.md). It was then shown in the simulated world.

**How it showed.** One peer dropped its records for room and restarted, and the other was down. A mend then rewrote the damaged tables without 7 of 100 results, and never asked the third node.

**Cause.** What a peer "with no gaps" lacked was taken to have expired. But a peer knows only of the gaps that it has made since it started.

**Fix.** A mend that lacks any record hears every voter. Even then it takes the rest for expired only if some record of the table has, and some peer still has the oldest one that is needed. Otherwise the table stays damaged, so the loss is counted and earlier records with those IDs stay hidden.

**Not taken.** Storing that a replica has dropped records. That needs a write on a full disk, and misses the gaps that a catch-up copies.

**Cost.** If the damage hit both expired and live records, and a voter is down, the live ones are not shown until it is back or replaced.

**Tests.** `FinishedJobsTest.aMendGoesOnPastAPeerThatDroppedThemAndHasRestarted` and `ifEveryPeerHasTheLossIsCountedAndShowsNoEarlierRecord`. Both failed before.

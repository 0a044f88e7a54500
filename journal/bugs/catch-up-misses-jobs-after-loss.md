# A replica that was catching up as a loss was accepted lacked later jobs

**Found by** looking for [a split's mistake](split-misses-jobs-after-loss.md) elsewhere, and shown on simulated nodes. Once that replica led, jobs that had been saved after `accept-risk` were gone.

**Cause.** It had fetched jobs from the lost leader, but its log was empty, so it did not diverge. The survivor gave those numbers to new jobs, which the replica took for ones that it had.

**Fix.** `Provenance` knows while a store is ahead of its log, and from which epoch. If the epoch rises meanwhile the replica diverges, and is set aside and salvaged, unless it is itself the survivor that leads.
After a restart, jobs beside an empty log show the same.

A restart forgot a lead over a log that was not empty, which lost jobs where the survivor's log reached that one. The store now stops its node when an entry from a later epoch has a number that it had at its start.

**What it leaves.** [A replica that does not apply that entry](restart-forgets-fetch.md), and [the survivor that leads](survivor-ahead-of-its-log.md). Both were mended later.

**Cost.** Such a node fetches all its replicas again, even if the loss took nothing.

**Tests.** `LossInMidCopyTest.aReplicaThatWasCatchingUpHasEveryLaterJob` and `aReplicaThatWasAheadOfItsOwnLogHasEveryLaterJob`.

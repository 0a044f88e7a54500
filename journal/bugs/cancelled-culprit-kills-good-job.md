# A good job was charged for a crash that a cancelled job caused

**Found by** an independent, model-run test of leases.

**How it showed.** A job was cancelled while it ran, and then crashed its worker. The good job beside it was judged to have been lost alone.

**Cause.** The dispatcher forgot a lease as soon as its shard dropped the job. A purge, a late completion and a split do that too.

**Fix.** `Dropped` keeps such a lease in its company until it is reported. At a poller, which need not report it, it counts as lost when it would have ended.
Noting a loss at the drop was the first idea, but that misses a job which starts later, and spares one whose neighbour ended well.

**Cost.** 256 bytes for each such lease, within the leases' quarter of dispatch memory.

**Test.** `CrashSuspectsTest.aPollersJobIsSparedBesideACancelledOne` and `aSuspectIsSparedBesideAJobThatRunsOnLongAfterItWasCancelled`.

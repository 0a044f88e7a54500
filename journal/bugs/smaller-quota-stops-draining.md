# A restart with a smaller quota stopped all draining

**Found by** an independent, model-run test of storage. Three nodes went from 1 GB to 300 MB, and none of 12,000 jobs could be completed.

**Cause.** The smaller log was full of hot jobs at once, and the quota had no room to spill them. Only outcomes could make room, and they need the log.

**Fix.** The log keeps its files, and shrinks as it empties. A node that holds more than its quota allows makes the spills that free its log if the file system has room, until it is no longer full.

**Wrong guess.** The first test filled the cluster to its quota, and passed without the fix. A backlog that stops short of the quota shows the bug.

**A quota just above what the node holds (K47)** was not recognised as lowered unless the log was too large for it, and above 16 GB the log's size does not follow the quota. A node that has been full since it started now counts the spills that its log needs as held already.

**It grew further past its new quota (K173).** In simulated runs from 2.5 MB it grew by 4 to 86 KB, all at its start, when it wrote four segments of the new size before the ballast had shrunk. The ballast now gives up just that much first.
In two runs that had grown by 4 and 53 KB, the node then held less than at its start all through the drain. Keeping the old size of segment would have left the log too large for good.

**Cost.** Where the log does not shrink, as above 16 GB, the node still grows by the jobs that it spills, without which it could not drain.

**Tests.** `DiskSpaceTest.aBacklogDrainsAfterTheQuotaIsLowered`, `QuotaTest.aNodeThatStartsJustUnderALoweredQuotaCanStillFreeItsLog` and `OutOfRoomTest.aNodeGrowsNoFurtherPastALoweredQuota`.

`OutOfRoomTest.norIfThatLogKeepsItsSize` shows what is left, and is expected to fail. In place of the cap of 2 GB, it holds the log at 500 KB. Lowered from 16 MB to 4, a node that held 5.2 MB grew by 335 KB.
With a log that follows the quota it does not grow (`norWithALogFullOfJobs`). Nor did it in 17 earlier drains from quotas of 4 to 96 MB, lowered to between 50% and 97% of what the node held.

# A restart with a smaller quota stopped all draining

**Found by** an independent, model-run test of storage. Three nodes went from 1 GB to 300 MB, and none of 12,000 jobs could be completed.

**Cause.** The smaller log was full of hot jobs at once, and the quota had no room to spill them. Only outcomes could make room, and they need the log.

**Fix.** The log keeps its files, and shrinks as it empties. A node that holds more than its quota allows makes the spills that free its log if the file system has room, until it is no longer full.

**Wrong guess.** The first test filled the cluster to its quota, and passed without the fix. A backlog that stops short of the quota shows the bug.

**Cost.** Until it has drained, such a node can grow further past its new quota.

**What it leaves.** Above 16 GB the log's size does not follow the quota. A quota there that is lowered to just above what the node holds is not recognised as lowered.

**Test.** `DiskSpaceTest.aBacklogDrainsAfterTheQuotaIsLowered`.

# A node over a lowered quota gave up its ballast, and a full disk then stopped the drain

**Found by** a developer's test of memory bounds, which lowered the quota while another program took every free byte. About 310 jobs could be cancelled.

**Cause.** The ballast had only the part of the quota that nothing else used. A node over its quota had none, so it deleted the ballast, and had no room for the checkpoint that frees its log.

**Fix.** Such a node keeps its ballast.

**Cost.** It is further over its new quota, by up to 100 MB, until it has drained.

**Test.** `DiskSpaceTest.aBacklogOverALoweredQuotaDrainsThoughAnotherProgramTakesEveryByte`.

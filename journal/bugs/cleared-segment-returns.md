# After a failed sync and a power cut, a whole log passed for damaged

**Found by** simulator seed 231011206 on 84eb874e (`POWER_CUT_DAMAGES_NOTHING`), one of 4,500. The node set its replicas aside, though its disk had lost nothing.

**Cause.** A file's header is cleared before the file is used again. That sync failed, and the node stopped. The zeros stayed in the page cache, so the next start took the file for a spare.
On a full disk the ring passes over its spares, and it reused the next oldest file. A power cut then brought the old header back, and with it a segment that was followed by a gap.

**Fix.** Recovery writes the first block of each unused file again, as it already did the last batch.

**Cost.** A sync for each spare at a start.

**Test.** `WalTest.aFileWhoseClearingFailedToSyncIsNoSegmentAgainAfterAPowerCut`, whose eight seeds all failed before. It [came to pass without the fix](../seeds-to-tests.md), which `aSpareThatReadsAsClearedAtAStartStaysSoThroughAPowerCut` does not.

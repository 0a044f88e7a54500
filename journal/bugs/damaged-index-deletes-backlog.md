# An index that had gone back made the node delete its backlog

**Found by** an independent, model-run test of storage, which emptied the index's log and `WRITTEN`. All 20,000 jobs of the only copy were lost.

**Cause.** A start deleted every spill file that the index did not list. Only `WRITTEN` could tell that the index was old, and it goes back with it.

**Fix.** A start first proves that it has every job without those files: the log reaches back to the index's checkpoint, and no listed file is missing beside a later one. Otherwise the replicas are set aside and salvaged.
That also covers an `index/` from an older copy, and a log whose first segment has lost its header, which was dropped with no copy.

Treating an empty `WRITTEN` as damage would have missed the older copy, and made one flipped bit there cost a salvage.

**Tests.** `DamagedIndexTest`; `DamagedLogTest.aFirstSegmentThatHasLostItsHeaderIsSalvagedToo`.

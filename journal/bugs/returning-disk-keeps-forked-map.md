# A node on a lost disk kept a forked map

**Found by** an independent, model-run test of recovery: the node started jobs of queues that had been paused since the loss. Its map's version was behind the cluster's, so it took the later deltas on top of another history.

The cause and the fix are those of [the map that was rolled back](returning-disk-rolls-back-map.md).

**Test.** `ReturningDiskTest.itsMapUndoesNothingThatWasSavedSince`, with five changes.

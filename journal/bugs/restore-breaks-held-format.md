# A restore stored a field of format 6 in a cluster held at 5

**Found by** reading, and by an independent, model-run test on real processes.

**How it showed.** A backup had dead letters whose IDs had been used again. After it was restored into a held cluster, nodes of release 0.3.0 exited with "unknown field 1301".

**Cause.** A restore copied a letter's `sequel` at any format.

**Fix.** Every arriving state passes `Merger.stateOf`, which leaves the mark out below format 6.

**Cost.** There, a redrive [can start such a letter's replaced payload](redrive-starts-replaced-payload.md).

**Test.** `MergeTest.aHeldClusterStoresNoMarkThatTheLastReleaseCannotRead`.

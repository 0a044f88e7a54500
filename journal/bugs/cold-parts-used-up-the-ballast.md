# On full file systems, completing a batch's parts stopped the cluster

**Found by** an independent, model-run test on real nodes, whose disks another program kept full.

**How it showed.** With 200,000 parts and workers that only completed, the ballast ran out with up to 110,862 unfinished. As many plain jobs drained.

**Cause, by reading.** A cold part's ID is only in its record, so its completion wrote a status that owed the end, and deleted that once the batch had counted it. A plain job just leaves.

**Fix.** While the leader's disk is pinched, it reads a cold part's record before the completion instead of after, and logs the end in `EndsOwed` like a hot part's.

**Test.** `BatchTest.onAFullFileSystemAColdPartLeavesNoStatusBehind`.

**Cost.** Only on a full disk: such a completion waits for that read.

**Result.** In one rerun all 200,000 completed, with 22 MB of ballast left on each node, and the final job was offered.

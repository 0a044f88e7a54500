# A node on an empty disk stopped as "replaced" by its own dead run

**Found by** an independent, model-run test of a growing cluster.

**How it showed.** A node that had restarted six times lost its disk, and came back empty. It founded shards with new nodes, and then exited with `node 4 has been replaced`. There was no other process.

**Cause.** Its first peers knew none of its runs, so it took part as run 1. An old peer then told it of run 7, and `Runs.outbid` took any run over four ahead for a successor. An old disk did the same.

**Fix.** A `Run` has a start time, which is later than that of every run that it follows, whatever the clocks say. A run that began before this one is therefore no successor, and the node takes the next number.

**Weighed on paper.** Naming the first run of each line would miss the old disk, whose line is the same. Naming every forerunner would grow with each start.

**Cost.** One more number for each run in a consensus message. Its effect on speed was not measured.

**What it leaves.** If the new start's clock is behind the dead run's start, the node can still stop once. A restart mends that.

**Test.** `ReplacedRunTest.norForFarHigherOnesThatItHearsOfAfterItHasTakenPart`, with empty and old disks. All eight seeds failed before.

`norIfItsClockIsBehindTheirStart` is expected to fail.

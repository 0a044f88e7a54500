# Beside a silent shard, a redrive in steps never ended

**Found by** an independent, model-run test of [an earlier fix](leaderless-shard-stops-bulk-changes.md). No release has it.

**How it showed.** Each request with `run_ms` succeeded, and gave the start cursor. After four, 23 of 200 letters had run, up to three times each.

**Cause.** A run that goes past a silent shard keeps its failure for the end. One that was stopped before then reported success, with a cursor from before its work.

**Fix.** Such a stop reports the failure. `run_ms`, Java's `stop()` and the command line all end in `BulkOperation.end`.

**What it leaves.** A run in steps, as the dashboard's is, fails before it has reached every working shard. To go on it would need a cursor that names the shards left out.

**Test.** `CutOffTest.aPurgeBesideAShardWithNoLeaderEmptiesTheOthersAndThenFails` checks that no cursor is offered twice. It failed with the old rule, that a stop always succeeds. It drives `SweepRun`, as the simulator cannot run a `BulkOperation`.

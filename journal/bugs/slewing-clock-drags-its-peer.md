# With a peer down, one slewing clock took the sound node along

**Closed** by [steady cluster time](../steady-cluster-time.md), with what this entry leaves open.

**Found by** an independent, model-run test.

**How it showed.** One node of three was down, and both clocks of another gained a twelfth. All 100 jobs delayed by 45 s ran early, where 66 had on 0.3.0.

**Cause.** The fix for [a paused machine](paused-machine-runs-jobs-early.md) followed any peer that got ahead. It assumed that a monotonic clock cannot gain time, but a slew moves that one too.

**Fix.** A node follows only a jump between two answers.

**Test.** `ClusterTimeTest.aMachineWhoseClocksBothRunFastDoesNotTakeItsOnlyPeerAlong`, which failed before the fix.

## The fast node's own shards

They still ran early until a third node was up.

**Wrong guess.** That two nodes cannot tell whose clock is slewed. Their messages cannot, but Linux has a clock that no daemon moves, `CLOCK_MONOTONIC_RAW`.

**Fix.** A node's monotonic time is now that clock. A slew then looks like a wall clock that creeps, which was never followed. Nor does it shorten leases or quicken rates any more.
None of the 100 jobs ran early, in one run.

**Cost.** Each reading is a call into the C library, which we have not timed.

**Test.** `SystemClockTest`, which failed before the fix. It needs a C compiler.

**What cannot be fixed.** If the hardware's own clock runs fast, the two nodes see just what they would if the other's ran slow. Following the slower one makes jobs early in that case, once time jumps to right.
`ClusterTimeTest.norDoesItGoAheadItself` is expected to fail. Other systems than Linux go by Java's clock, as before.

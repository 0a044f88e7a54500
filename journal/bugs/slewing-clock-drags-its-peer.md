# With a peer down, one slewing clock took the sound node along

**Found by** an independent, model-run test.

**How it showed.** One node of three was down, and both clocks of another gained a twelfth. All 100 jobs delayed by 45 s ran early, where 66 had on 0.3.0.

**Cause.** The fix for [a paused machine](paused-machine-runs-jobs-early.md) followed any peer that got ahead. It assumed that a monotonic clock cannot gain time, but a slew moves that one too.

**Fix.** A node follows only a jump between two answers.

**Test.** `ClusterTimeTest.aMachineWhoseClocksBothRunFastDoesNotTakeItsOnlyPeerAlong`, which failed before the fix.

**Still open.** The fast node's own shards run early until a third node is up. Its answers are the same as if its peer ran slow, and following a slow peer makes jobs early too, once time jumps back to right. `norDoesItGoAheadItself` is expected to fail.

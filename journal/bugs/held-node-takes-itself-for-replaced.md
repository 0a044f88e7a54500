# While the format was held, a healthy node took itself for replaced

**Found by** an independent, model-run test.

**How it showed.** Node 1 had restarted five times. Three nodes then restarted while a fourth was cut off. When the cut healed, node 1 exited. That was seen once.

**Cause.** Below format 6 runs are not stored, so their numbers began again at 1. The fourth node still knew a far higher one, which [passed for a successor](../fencing-by-run.md).

**Fix.** Only stored numbers can show that. Otherwise the node takes the next number and recovers.

**Test.** `UnstoredRunsTest`, which failed before the fix.

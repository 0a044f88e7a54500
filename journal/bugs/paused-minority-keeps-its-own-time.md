# Three paused machines of seven kept their own time

**Found by** an independent, model-run test of clocks, on real nodes.

**How it showed.** Nodes 1 to 3 stood still for 20 s with their clocks, and stayed that far behind. Of 140 later jobs each, 56 were purged by an earlier bound, 32 expired beside a worker, and 64 ran early.

**Cause.** A node took the middle of its four nearest peers' times and its own, so three neighbours outvoted the rest. A common drift spread in the same way.

**Fix.** Neighbours only show a difference, and [the whole cluster's vote](../one-time.md) settles it. That entry has the cost.

**Test.** `OneTimeTest`, on 5 to 100 nodes, with pauses and drifts.

# With one copy, a node stopped as "replaced" long after it got a new disk

**Found by** an independent, model-run test of operations.

**How it showed.** A node that had restarted seven times lost its disk. After `accept-risk` it served, and then exited at the first move of one of its shards.

**Cause.** It had founded its shards alone as run 1, and heard of run 8 only in the move.

**Fix and test.** Those of [the same mistake in a grown cluster](emptied-node-takes-itself-for-replaced.md).

# While a shard was down, idle HTTP workers left good nodes for silent ones

**Found by** an independent, model-run test of [an earlier fix](workers-stay-at-cut-off-node.md). No release has it.

**How it showed.** With two nodes of five paused, 16 of 24 jobs of a working shard waited over 5 s for an idle Python worker.

**Cause.** On `Tidewater-Partial` the Node.js and Python clients turned to their next node, whatever its state.

**Fix.** They probe the others in order, and turn to the first that answers. If that takes over 250 ms, they poll the old node meanwhile.

**Cost.** A job that comes just then waits up to 250 ms. Getting past a silent node takes one more poll, of up to 15 s.

**Test.** `StoppedShardTest.butNotANodeThatGivesNoAnswer` failed before for both clients.

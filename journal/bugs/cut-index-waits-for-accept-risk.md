# An only copy whose index has gone back can wait for `accept-risk`

**Closed** by [salvaging one copy like three](../one-copy-like-three.md). Every only copy that has lost its index now waits for `accept-risk`. The rest of this page is from before that.

**Open.** No job is lost, and `status` says what to do.

**Found by** an independent, model-run test of the salvage fixes, on real processes.

**How it shows.** With one copy, a block of RocksDB's log is overwritten while the node is stopped. In 3 of about 12 tries the node set its replica aside and stayed not ready, though its write-ahead log was whole. It should have salvaged by itself.

**Cause.** The log notes a group's checkpoint only in state records, as a rule one at the start of each segment. When a segment's first write ends, `Ring.prepareNextFile` clears the oldest free segment. A checkpoint that ends during that write can free one that the state record still counts as needed.
Until the next state record, only the index shows that those entries left on purpose. If the index then goes back, `Remains.lacksFirstEntries` cannot tell that from a log that has lost its oldest file, and so the shard waits.

| Log of a stopped node | Starts after entry | Checkpoint in its last state record |
|---|---|---|
| The one that waited | 709 | 695 |
| One that salvaged by itself | 690 | 690 |

By reading, a log that shrinks on a full disk, in `Wal.deleteExcessFile`, gets into the same state.

**Fixes that were weighed.**

- Let the salvage go on all the same. It would then also serve after a real loss of the log's oldest file, with jobs missing and nobody asked.
- Prepare no file early. The test then passed on 20 seeds of 20, which confirms the cause. It puts the clearing of a file before each segment's first write, at a cost that was not measured, and leaves the shrinking log as it is.
- Give up a segment only once a durable state record covers it. That is the whole fix, and was not built. Freeing room would then need a write, also in a full ring on a full disk, and a mistake there stops healthy nodes.

**What to do.** Run the `node accept-risk` that `status` names. In the test's 16 stuck cases, every job was then back.

**Test.** `OlderIndexTest.alsoIfACheckpointOvertookTheLastSegmentsFirstWrite`, which is expected to fail. It slows that one write, and the shard waits on 16 seeds of 20. With a write of the usual speed it waits on none.

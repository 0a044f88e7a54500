# A queue that was created again dropped messages

**Found by** an independent, model-run test of the SQS endpoint. Ten messages with deduplication IDs that the deleted queue had seen were accepted and never delivered.

**Cause.** The shards still remembered the IDs, and the new queue made the same ones.

**Fix.** `DeleteQueue` takes a bound after its purge, and keeps it in the label `sqs:LastDeletedAt`, which outlives the queue's return. At a shard, no finished or dead job from before it holds its ID. The deletion is confirmed only once every shard has that policy.

**The first fix was wrong.** It put the deletion's time into a FIFO queue's IDs, at the gateway. A second test got round it three ways: a standard queue with a `remember_ms`, [a send during the deletion](deleted-queue-comes-back-and-drops-messages.md), and [a gateway with an old map](paused-node-sends-by-old-settings.md), which now also doubled messages. It is taken out.

**Cost.** A deleted queue's policy stays for its `remember_ms` and ten minutes, and after that while it is among the latest 256. IDs from under a longer `remember_ms` that had been lowered can outlast that. A shard that is led by 0.3.0 ignores the label.

**Test.** `SqsLivesTest.aQueueThatIsCreatedAgainRemembersNoId`.

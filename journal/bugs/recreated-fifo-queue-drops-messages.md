# A queue that was created again dropped messages

**Found by** an independent, model-run test of the SQS endpoint. Ten messages with deduplication IDs that the deleted queue had seen were accepted and never delivered.

**Cause.** The shards still remembered the IDs, and the new queue made the same ones.

**Fix.** `DeleteQueue` takes a bound after its purge, and keeps it in the label `sqs:LastDeletedAt`, which outlives the queue's return. At a shard, no finished or dead job from before it holds its ID. The deletion is confirmed only once every shard has that policy.

**The first fix was wrong.** It put the deletion's time into a FIFO queue's IDs, at the gateway. A second test got round it three ways: a standard queue with a `remember_ms`, [a send during the deletion](deleted-queue-comes-back-and-drops-messages.md), and [a gateway with an old map](paused-node-sends-by-old-settings.md), which now also doubled messages. It is taken out.

**What that left.** The IDs were held again if the label went: when the labels were overwritten, or when the policy was dropped before IDs from under a longer `remember_ms` had expired.
So `DeleteQueue` now ends with a sweep, `FORGET_IDS`, which discards those stand-ins and marks those dead letters. Having the control group keep the label was rejected, as the policy could then never be deleted.

**Cost.** That sweep, which needs cluster format 6. A deleted queue's policy also stays for its `remember_ms` and ten minutes, and after that while it is among the latest 256.

**During an upgrade** a shard that 0.3.0 leads has the old bug. It has no request that frees a finished job's ID. A gateway could only refuse to create the queue for five minutes, which would stop programs that work on 0.3.0.

**Tests.** `SqsLivesTest.aQueueThatIsCreatedAgainRemembersNoId` and `norDoesOneWhoseLabelsAreGone`.

This entry also covers the find `recreated-standard-queue-drops-messages`.

Nodes that were held at format 5 freed the IDs only as long as the label stayed. Since 0.5.0 [no such format is served](../one-stop-upgrade.md), which closes the rest.

# A node that had been paused sent SQS messages by old settings

**Found by** an independent, model-run test of the SQS endpoint. Five seconds after changes were confirmed elsewhere, its messages were dropped, doubled, or delivered despite the queue's delay.

**Cause.** The gateway applied a queue's attributes from a map of any age.

**Fix.** A send says what it leaves to its queue (`SqsMessage`), and the shard applies the delay and checks that the queue exists and deduplicates by content. IDs depend on no setting.

**Cost.** It needs cluster format 6. A receive still takes its wait and its `RedrivePolicy` from the gateway's map.

**Test.** `SqsCallsTest.theShardAppliesTheQueuesPresentAttributes`.

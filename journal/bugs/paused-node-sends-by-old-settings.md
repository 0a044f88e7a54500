# A node that had been paused sent SQS messages by old settings

**Found by** an independent, model-run test of the SQS endpoint. Five seconds after changes were confirmed elsewhere, its messages were dropped, doubled, or delivered despite the queue's delay.

**Cause.** The gateway applied a queue's attributes from a map of any age.

**Fix.** A send says what it leaves to its queue (`SqsMessage`), and the shard applies the delay and checks that the queue exists and deduplicates by content. IDs depend on no setting.

**Cost.** It needs cluster format 6.

**Moves.** A receive could likewise move a message by an old `RedrivePolicy`. A move now names that policy, and the shard refuses it if the queue has another. The message is then given back (`SqsCallsTest.aMoveByARedrivePolicyThatHasChangedIsRefused`).

**Deliveries.** Such a gateway could also deliver a message that the new policy would have moved. A confirmed change has reached every dispatcher, so each repeated receive now comes with the dispatcher's policy (`RedrivePolicyTest`).
A real node that had been paused through the change moved all of 20 such messages. Only a receive's default wait still goes by the gateway's map.

**Test.** `SqsCallsTest.theShardAppliesTheQueuesPresentAttributes`.

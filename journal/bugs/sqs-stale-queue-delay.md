# A token's first SQS call used queue attributes of any age

**Found by** an independent, model-run test of the connectors. Messages to a queue with `DelaySeconds=300` were received at once.

**Cause.** A gateway's client began to follow the map at its first SQS call, and that call used whichever map an earlier request had left.

**Fix.** A gateway's clients follow the map from their start.

**Cost.** Each holds one waiting request at a node.

**Test.** `TokensTest.aTokensFirstSqsCallSeesTheQueuesPresentAttributes`.

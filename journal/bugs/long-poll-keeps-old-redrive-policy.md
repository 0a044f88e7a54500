# An open receive moved messages by a `RedrivePolicy` that had been removed

**Found by** an independent, model-run test of the connectors. For up to 20 s, a message could go to a queue that was no longer its dead-letter queue.

**Cause.** A receive read the queue's settings once, before it waited.

**Fix.** It reads them when a message comes that has been received before.

**Test.** `SqsJavaSdkTest.anOpenReceiveMovesNothingByAPolicyThatHasBeenRemoved`.

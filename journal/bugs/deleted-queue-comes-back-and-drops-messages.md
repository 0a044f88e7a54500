# A FIFO queue that was deleted while producers sent came back

**Found by** an independent, model-run test of the SQS endpoint. It was still listed. Created again, it delivered 15 to 47 messages of the old queue and dropped ten of its own.

**Cause.** Gateways took sends by their cached settings, so some were saved after the purge. They counted as a use, which removed the mark of the deletion.

**Fix.** Shards refuse sends to a deleted FIFO queue. Once the mark is in force a second purge takes what came in between. Its bound is taken before a read shows the queue still deleted, so it cannot reach into a new one. No use brings a FIFO queue back.

Marking first and purging once was rejected: a framework that creates a queue when it is missing could lose its first messages to the purge.

**Cost.** Deleting a FIFO queue takes two purges. The refusal needs cluster format 6.

**Test.** `SqsLivesTest.sendsDuringItsDeletionLeaveNothingOfAFifoQueue`.

# An SQS message can reach its dead-letter queue twice

Open. **Found by** an independent, model-run test that checks a record of clients' requests under faults.

**How it showed.** Twice, after a fault, a message that had been deleted from a dead-letter queue was received there again. Those two records were not kept, so the cause is from the code and the test.

**Cause.** A move saves a copy and then completes the original. If the gateway or the lease is lost between the two, a later receive moves it again. The copy's ID comes from the original's key, but an ID is free once its job is deleted.

**What was weighed.** The other order loses the message. A sender's mark or a remembered ID covers a fixed time, while the original may wait for days for its next receive.
A full fix makes the move one log entry: the copy needs an ID of the original's shard, and the enqueue must name the lease that it completes. That changes the protocol, and was not built.

**Test.** `SqsMoveTest`, which is expected to fail. It saves the first copy itself, as a gateway does before it is lost.

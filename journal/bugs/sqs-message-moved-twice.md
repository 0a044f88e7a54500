# An SQS message reached its dead-letter queue twice

**Found by** an independent, model-run test that checks a record of clients' requests under faults.

**How it showed.** Twice, after a fault, a message that had been deleted from a dead-letter queue was received there again. Those two records were not kept, so the cause is from the code and a test.

**Cause.** A move saved a copy and then completed the original. If the gateway or the lease was lost between the two, a later receive moved it again. The copy's ID came from the original's key, but an ID is free once its job is deleted.

**Fix.** From cluster format 4 the original's shard makes the copy, under a random ID that falls on that shard, in the log entry that ends the original. A repeat finds the original gone.

**Rejected.** The other order loses the message. A sender's mark or a remembered ID covers a fixed time, while the original may wait for days for its next receive.

**Cost.** Each move is a request of its own, and a read of the job. A payload that `run_again` replaces during its move gets no copy, as the newer one stands for it. Below format 4 a move still has two steps.

**Tests.** `MoveTest` and `SqsMoveTest`. The second used to save the first copy by hand, which no gateway does now.

# An SQS receive of ten large messages got no reply

**Found by** an independent, model-run test of the clients and connectors. Ten payloads of 1 MiB of zero bytes grow sixfold in JSON, and the node dropped the connection.

**Cause.** HTTP polls bound a reply by its size in JSON, and `ReceiveMessage` did not.

**Fix.** It uses the same bound, and gives the other messages back at no cost in attempts.

**Test.** `SqsLargeReplyTest`.

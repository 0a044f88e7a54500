# DeleteMessageBatch answered Successful for a forbidden deletion

**Found by** an independent, model-run test of SQS and the Java client behind proxies, with TLS and tokens. In 7 of 8 batches that mixed an allowed and a forbidden handle, both succeeded, and the forbidden message came again.

**Cause.** Two places chose the answer for a forbidden outcome in a batch. The node's guard knew that to SQS a stale deletion is a success. The client, which answers when a whole part is refused, did not.

**Fix.** Both ask `Outcome.statusIfForbidden`. The entry fails as unknown, and sent alone it gets `AccessDenied`.

**Test.** `OutcomeBatchTest`. **Cost.** None.

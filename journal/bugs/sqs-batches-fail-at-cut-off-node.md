# SQS batches at a cut-off node got 200, so no SDK tried again

**Found by** an independent, model-run test of SQS and the Java client behind proxies, with TLS and tokens. Behind a round-robin proxy, 10 of 30 calls of `SendMessageBatch` came back with their entry failed.

**Cause.** A batch was always answered with 200, and SDKs retry only whole calls.

**Fix.** If no entry succeeded and any was unavailable, the call gets 503.

**Test.** `SqsRepliesTest`. **Cost.** Such a reply does not name the entries that were invalid; the retry's does.

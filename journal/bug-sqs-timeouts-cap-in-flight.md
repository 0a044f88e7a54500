# SQS messages that timed out halved their queue's limit on messages in flight

**Found by** an independent, model-run test of the clients and connectors. A consumer that came by now and then got 100, 100, 50, 25, 13, 7, 4 and 2 of 100 failing messages, and good ones waited behind them.

**Cause.** The search for a downstream's best concurrency halves its limit when most jobs time out. But letting a message time out is how an SQS consumer fails it.

**Fix.** A visibility timeout that ends without a completion is left out of that search, as it already was out of the breaker.

**Cost.** A downstream that collapses behind SQS consumers is backed off from only by the run times of the messages that are deleted.

**Test.** `CauseTest.messagesThatTimeOutPutNoLimitOnThoseInFlight`.

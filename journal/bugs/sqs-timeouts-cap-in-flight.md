# SQS messages that timed out halved their queue's limit on messages in flight

**Found by** an independent, model-run test of the clients and connectors. A consumer that came by now and then got 100, 100, 50, 25, 13, 7, 4 and 2 of 100 failing messages, and good ones waited behind them.

**Cause.** The search for a downstream's best concurrency halves its limit when most jobs time out. But letting a message time out is how an SQS consumer fails it.

**Fix.** SQS receives are left out of that search, as their failures already were out of the breaker. Leaving out only those that timed out was tried first, and the reproduction still failed:
the search then tried a limit on the strength of the deleted ones, and the failed ones filled it.

**Cost.** Nothing backs off from a downstream that collapses behind SQS consumers alone. A `concurrency` does that.

**Test.** `CauseTest.messagesThatTimeOutPutNoLimitOnThoseInFlight`.

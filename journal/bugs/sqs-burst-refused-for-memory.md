# A burst of signed SQS sends was refused on a healthy cluster

**Found by** an independent, model-run test of the connectors. Of 800 large batches on new connections, 695 got 503. It came with [the budget for strangers](unsigned-request-stops-http.md).

**Cause.** A stranger's two seconds ran while the node itself kept it waiting for memory.

**Fix.** Only the sender's own time counts. Those in line are refused only when a stranger has just stalled, since each of them could stall in turn.

**Cost.** Senders that stall can hold the strangers' budget for about six seconds, not two.

In two reruns on a very busy machine none got 503. One saved all 800. In the other 95 got 408, as no bytes came for ten seconds; that was not traced.

**Test.** `HttpServerTest.theyWaitAndAreNotRefusedWhileItIsTheNodeThatIsSlow`.

# A Node.js or Python resend put an old payload back

Found by an independent, model-run test of the clients. One node was paused for under 3 s, and 10 of 24 jobs ran with the payload of an earlier, confirmed enqueue.

The client's first try lay in the paused node's socket. That gateway carried it out when it woke, and the shard had nothing by which to know it. The same cause made a second job when the first had finished before the resend.

[http-resends](../http-resends.md) has the fix and its cost. `HttpProducersTest.aLateFirstTryLeavesTheNewerPayload` and `aResendMakesNoSecondJobThoughTheFirstHasFinished` show it, and `ResentEnqueueTest` the shard's part.

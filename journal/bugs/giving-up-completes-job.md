# A handler that gave up on a lost lease completed its job

**Found by** an independent, model-run test of the clients. A worker was paused past its lease, and a second one started the job. The first woke, was told that its lease was lost, and returned.
Its client sent `complete`, which is honoured even when late. That made the second lease stale, so the second handler gave up too. The job was gone, and had never run to its end.

**Cause.** All three clients took a return for success, whatever they had told the handler.

**Fix.** Once a handler has been told of a lost lease, its job is released however the handler ends. A throw counts no more than a return, since aborted code throws all manner of things.

The first plan was to withhold every completion after a lost lease. But a handler that never looks at the signal has run to its end, and one that always outlasts its lease, by blocking
Node.js's event loop, would then end as a dead letter. So *told* means that `isLeaseLost()` returned true, that Python's `cancelled` was found set, or that `job.signal` was read and has been aborted.
`work` never tells its command, so its exit code stands.

**Cost.** A handler that looks, and finishes all the same, has its job run again.

**Test.** `ConformanceHandlersTest.aHandlerThatGivesUpOnALostLeaseDoesNotCompleteItsJob`, for each client.

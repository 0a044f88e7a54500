# A Node.js worker ran a whole poll's blocking handlers in one turn, and lost their leases

**Found by** an independent, model-run test of the clients and connectors. 16 handlers that each blocked for a twelfth of the lease made 12 to 16 jobs run twice.

**Cause.** All were started in one loop, and a job's renewals began only with its handler.

**Fix.** Renewals begin when the poll returns. Once handlers have blocked for 50 ms, the event loop gets 3 ms before the next starts. A job whose lease was lost meanwhile is not started.

**Cost.** Up to 6% for handlers that only compute, by those two figures. Handlers that block only after an `await` may still resume together.

**Test.** `ConformanceTest.nodeHandlersThatBlockInTurnKeepTheirLeases`.

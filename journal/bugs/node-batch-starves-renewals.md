# A Node.js worker ran a whole poll's blocking handlers in one turn, and lost their leases

**Found by** an independent, model-run test of the clients and connectors. 16 handlers that each blocked for a twelfth of the lease made 12 to 16 jobs run twice.

**Cause.** All were started in one loop, and a job's renewals began only with its handler.

**Fix.** Renewals begin when the poll returns. Once handlers have blocked for 100 ms, the next waits until the renewals and outcomes are answered, for half a second at most.
The first fix only slept for 3 ms, in which a second test saw no I/O happen, and leases still ran out. A job whose lease was lost meanwhile is not started.

**Cost.** A round trip for each 100 ms of handlers that only compute. Handlers that block only after an `await` may resume together, and [a thread renews for those](busy-interpreter-loses-leases.md).

**Test.** `ConformanceRuntimesTest.nodeHandlersThatBlockInTurnKeepTheirLeases`. It passes with the first fix too, so only the reproduction shows the second.

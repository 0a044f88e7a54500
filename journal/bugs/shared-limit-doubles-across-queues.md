# A shared limit was multiplied by the queues that named it

**Found by** an independent, model-run test.

**How it showed.** Two queues named a limit with a `concurrency` of 5, and ten jobs were leased at once.

**Cause.** Each queue has its own issuer, and nothing checked who else named the limit.

**Fix.** The second queue's policy is refused, with what to do instead. Stored and restored policies are kept, and `status` names them. The model now gives each queue its own limit, and the simulator sets its policies as a restore does, so it still covers the old arrangement.

**Test.** `HttpDefinitionsTest.aSecondQueueCannotNameALimit`, which failed before the fix.

**Cost.** A script that sets such policies on a new cluster now fails.

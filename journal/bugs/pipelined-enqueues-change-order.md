# Pipelined enqueues changed order

**Found by** an independent, model-run test. Under a change of load, ordered jobs ran out of order, and an old payload replaced the newest.

**Cause.** The client that gathers small enqueues was chosen by the number of loops in use, and order holds only within one client.

**Fix.** The token alone chooses it.

**Cost.** An enqueue may change threads on an idle node too, and the gathering loop may also have connections. Not measured.

**Test.** `ClustersTest`.

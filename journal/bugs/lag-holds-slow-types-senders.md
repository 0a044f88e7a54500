# A standing lag holds senders back where only some types are slow

**Open.** **Found by** the author of [past-capacity](../past-capacity.md), and shown in a simulated cluster.

**How it shows.** Every node lags by 200 ms for a reason of its own, such as a busy neighbour. Seven jobs in ten hang, and the others are quick. Under half of the enqueues are answered in 20 s, some after 12 s. If all jobs are slow, none waits.

**Cause.** The quick jobs make the lag count as a shortage of CPU. In a shortage only a finished job earns the credit for another, and the slow ones earn none.

**Considered, not built.** Letting go once holding back has not cured the lag. A real overload also keeps its lag for long while the backlog drains, and letting go there brings back the collapse that the credit was made for.

**Also open, and not shown.** A request that another node passes on needs no credit at the leader, and a node that only keeps the log holds no sender for its own lag.

**Test.** `PastCapacityTest.aLagSlowsNoEnqueueWhereOnlySomeTypesAreSlow`, which is expected to fail.

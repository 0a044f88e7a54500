# A standing lag held senders back where only some types are slow

**Found by** the author of [past-capacity](../past-capacity.md), and shown in a simulated cluster.

**How it shows.** Every node lags by 200 ms for a reason of its own, such as a busy neighbour. Seven jobs in ten hang, and the others are quick. Under half of the enqueues are answered in 20 s, some after 12 s. If all jobs are slow, none waits.

**Cause.** The quick jobs make the lag count as a shortage of CPU. In a shortage only a finished job earns the credit for another, and the slow ones earn none.

**Fix.** The lag that a node bears went by the length of the jobs that had ended, and slow jobs seldom do. It now also goes by the median age of those that are running, up to 250 ms. Beyond that, senders are still held, since healthy jobs would no longer start within a second.
The median keeps a few long jobs from switching the protection off. With hung jobs in most slots and twice the capacity offered, the simulated nodes complete 579 jobs a second, against a capacity of 542.

**Considered, not built.** Credit by type: the leaders do not know which types are slow, and a request mixes them. Letting go once holding back has not cured the lag. A real overload also keeps its lag for long while the backlog drains, and letting go there brings back the collapse that the credit was made for.

**Since fixed.** A request that another node passed on needed no credit at the leader, and a node that only kept the log held no sender for its own lag. [One governor](../one-governor.md) closed both (`HeldSendersTest`).

**Test.** `PastCapacityTest.aLagSlowsNoEnqueueWhereOnlySomeTypesAreSlow` and `twiceTheCapacityIsStillServedWhereHungJobsHoldMostSlots`.

**Open (K95).** `PastCapacityTest.norDoesALongerLag` has a lag of 400 ms, and is expected to fail. It passes without the bound of 250 ms. That was not kept, since hung jobs could then switch off the protection from a real overload, by reasoning.

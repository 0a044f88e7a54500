# Thousands of leases under a concurrency stop other queues

**Open. Found by** following a lead from a model's reading, on a real node.

**How it shows.** A dispatcher had 4 MB, and a queue a `concurrency` of 100,000. Pollers took about 15,000 of its jobs for an hour. No job of another queue was then offered, large or small. With no limit they took all 20,000, and the others ran at once.

**Cause.** A dispatcher [hands pollers' leases back](sqs-in-flight-stops-other-queues.md) when they crowd its memory, but not those that a limit counts there. Nothing else bounds them.

**Considered, not built.** Starting no limited job while leases take half of the memory. That frees the unlimited queues, but stops the other limited ones sooner.
The whole fix is to hand these leases back too, and have the issuer count them, as it does after a dispatcher's loss.

**Tried.** Handing back alone made nearly every new lease begin a new count. Each lease that left was watched as a dropped one, in the same memory, so all of them left.
With that mended, the newest limited leases kept, and a shard looking at only 1,024 for each answer, the tests below passed, and so did the real node. It was left out, as the simulator had not been run to its end on it.

**Until then,** give a dispatcher 1 KB of `--dispatch-memory` for each job that the limits let run at once.

**Tests.** `ManyLeasesTest.soDoThoseUnderAConcurrency` and `aConcurrencyCountsTheLeasesThatDoNotFitInTheDispatcher`, which are expected to fail.

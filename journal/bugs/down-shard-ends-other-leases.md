# One stopped shard ended a worker's leases on the others

Found by an independent, model-run test of the clients. With two nodes of five down, a Node.js worker lost all its jobs on healthy shards, and a Python one some.

There were two causes. Each client had two or four batches of outcomes out, and a few completions for the stopped shard held them all for a minute. And a gateway kept a renewal's answer
for 15 s if anything else in its batch was for that shard.

A batch of outcomes now stops counting after half a second. A gateway replies half a second after an extension has its answer, and calls the rest unknown. That costs a resend of those in a slow failover,
and in Python a thread for each batch.

`StoppedShardTest` has a test for each cause.

**Open (K53).** A client's enqueues still wait up to 15 s a try beside one for a stopped shard. `HttpMishapsTest.aJobForAStoppedShardHoldsUpNoOtherEnqueue` is expected to fail. No fix was built, and two were weighed on paper.
A second batch cannot go out, as its first serial must be the lowest that is open, so that needs a new header. A gateway could reply early, but only for a shard that it knows to have no leader, or a busy cluster would get resends.

The second was then built. A gateway answers a numbered job `unknown` at once if it has found no leader for its shard in 2 s, and the client's next batch takes it along with new jobs (`LeaderlessShardTest`).
That alone held only until the stopped shard's jobs filled a batch. The header turned out not to be needed: a batch must start with the lowest open serial, but need not have them all. So once a node has answered, the Node.js and Python clients give resends half of a batch, and hold the rest.
A new job that shares an ID, an order key or a batch with a held one is held too (`HttpMishapsTest.moreThanABatchOfSuchJobsHoldsUpOnlyThoseThatMustFollowThem`).

**Still open.** The first test stays expected to fail, since its proxy holds the request itself. A single job of 1 MiB for the stopped shard also leaves no room beside it. The Go, Ruby and PHP clients were not changed.

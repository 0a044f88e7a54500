# One stopped shard ended a worker's leases on the others

Found by an independent, model-run test of the clients. With two nodes of five down, a Node.js worker lost all its jobs on healthy shards, and a Python one some.

There were two causes. Each client had two or four batches of outcomes out, and a few completions for the stopped shard held them all for a minute. And a gateway kept a renewal's answer
for 15 s if anything else in its batch was for that shard.

A batch of outcomes now stops counting after half a second. A gateway replies half a second after an extension has its answer, and calls the rest unknown. That costs a resend of those in a slow failover,
and in Python a thread for each batch.

`StoppedShardTest` has a test for each cause.

**Enqueues (K53).** A client's enqueues still waited up to 15 s a try beside one for a stopped shard. Two fixes were weighed on paper.
A second batch cannot go out, as its first serial must be the lowest that is open, so that needs a new header. A gateway could reply early, but only for a shard that it knows to have no leader, or a busy cluster would get resends.

The second was then built. A gateway answers a numbered job `unknown` at once if it has found no leader for its shard in 2 s, and the client's next batch takes it along with new jobs (`LeaderlessShardTest`).
That alone held only until the stopped shard's jobs filled a batch. The header turned out not to be needed: a batch must start with the lowest open serial, but need not have them all. So once a node has answered, the Node.js and Python clients give resends half of a batch, and hold the rest.
A new job that shares an ID, an order key or a batch with a held one is held too (`HttpMishapsTest.moreThanABatchOfSuchJobsHoldsUpOnlyThoseThatMustFollowThem`).

**A request that hangs,** at a proxy or a frozen leader, did need the header. `Tidewater-Serials` may now start with a floor. Once a try has had no answer for a second, the Node.js and Python clients send the waiting jobs that have no tie to it beside it, one batch at a time and under its floor.
They keep their places in line, so one that gets no definite answer is resent in the usual way. A large batch gets a further second for each 64 KB, so that a thin link is not shared. An earlier node refuses the header, and the jobs then wait as before.
`HttpMishapsTest.aJobForAStoppedShardHoldsUpNoOtherEnqueue` and the test after it show this.

At first the ties were only the literal fields, though a whole ID names an order key too. Behind a proxy that delayed requests, later jobs of a key passed a job that had such an ID, and a repeat was saved in place of its original. 5c0ab7cfa reads the key out of the ID.

A second sender for the passing jobs was rejected on paper. It needs no header, but its floor would not bar a late copy of a job that the first sender had given up, which could then undo a later edit.

**A sliced batch** ended at the first slice with an `unknown`. Now only later jobs with the same ID or order key are left out, and no slice but the last waits for a shard that has no leader (`JobBatchTest`, `LeaderlessShardTest.soIsASliceThatOthersWaitBehind`).

**Still open,** with no test. Two hung requests at once, or one of most of a megabyte, hold up the rest. A single job of 1 MiB for the stopped shard leaves no room beside it. The Go, Ruby and PHP clients were not changed.

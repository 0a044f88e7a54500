# One stopped shard ended a worker's leases on the others

Found by an independent, model-run test of the clients. With two nodes of five down, a Node.js worker lost all its jobs on healthy shards, and a Python one some.

There were two causes. Each client had two or four batches of outcomes out, and a few completions for the stopped shard held them all for a minute. And a gateway kept a renewal's answer
for 15 s if anything else in its batch was for that shard.

A batch of outcomes now stops counting after half a second. A gateway replies half a second after an extension has its answer, and calls the rest unknown. That costs a resend of those in a slow failover,
and in Python a thread for each batch.

A client's enqueues still wait up to 15 s a try beside one for a stopped shard, as they must keep their order. `StoppedShardTest` has a test for each cause.

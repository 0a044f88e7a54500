# A graceful stop charged jobs that no poller had got

**Found by** [an independent, model-run check](../outside-check.md#what-it-found). Two SQS messages first came with a receive count of 2, one lease after they were sent. Both were saved within 150 ms of the first call that a stopping node dropped. Their dispatcher was another node.

**Cause.** A gateway kept polling until its node had stopped, and then dropped its callers and its own connections. Nobody gave back the jobs that were on their way to it. Their leases ran out and cost an attempt, which could make a dead letter of a job that had never run. HTTP polls take the same path.

**Fix.** A stop begins by answering the open polls, and later ones get 503. The hand-over waits, within its old time limit, until each reply is written and each late job is given back.
Doing this after the hand-over would keep polls working for a moment longer, but a lone node would have no shard left to give a job back to.

**Test.** `StoppingGatewayTest` stops a node under 24 SQS pollers. Before the fix, 5 messages stayed leased to nobody.

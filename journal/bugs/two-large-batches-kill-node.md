# A large batch of jobs beside a large batch of outcomes ran the smallest node out of heap

**Found by** an independent, model-run test of the HTTP interface. With 95,000 items in each, a node of 384 MB died within 7 s. Either kind alone did no harm.

**Cause.** Each kind of request has its own budgets, and each budget lets one request overdraw. Nothing bounded the overdrafts together.

**Fix.** Requests that need more than a sixteenth of the heap share one budget across kinds. A body of over 3 MiB that would overdraw waits in a temporary file.

**Wrong guess.** That taking turns was enough. The node still died in two runs of two, as the waiting body stayed in the heap beside the running batch.

**Cost.** On a small node, a huge batch of outcomes can wait behind a huge enqueue. Small ones do not.

**It was [not enough](many-large-batches-kill-node.md).**

**Tests.** `HttpServerTest.hugeBatchesOfDifferentKindsTakeTurnsWhileSmallOnesPass` and `aHugeBodyWaitsForItsTurnOutsideMemory`.

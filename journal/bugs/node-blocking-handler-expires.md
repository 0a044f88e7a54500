# A job whose handler blocked or crashed from its start expired half done

**Found by** an independent, model-run attempt to break [the renewal at a job's start](started-job-expires.md). A Node.js process was killed 2 s into 3 s of synchronous work, and the job became an `expired` dead letter, four times of four.
A test then showed the same in all three clients, for a handler that ends its process at once.

**Cause.** The renewal that tells of the start was only queued when the handler was called. Node.js sent it once the handler yielded, Java after 10 ms, and Python from another thread.

**Fix.** Each client hands that renewal to a socket before it calls the handler. It waits behind no other batch. Node.js does so job by job, as a handler may keep the later ones from beginning.

**Wrong guess.** Awaiting the answer. A failover would then let the job start after its deadline, and a crash during the wait would leave a job recorded as begun that never was.

**What no fix can tell.** If the worker and its renewal are both lost, the cluster has seen just what it sees of a job that never arrived. That now takes a second fault, or the loss of the worker's machine at that instant.
A crash between the write and the call errs the other way: the job runs, though its deadline may have passed.

**Cost.** A job that can expire starts one write later, and over HTTP its renewal may be a request of its own, on one of up to 64 connections. If the node has just gone silent, the start waits for up to a second. 120 Node.js clients with such jobs held 4,126 descriptors at a node, against 685 with no expiry.

**What it broke.** The wait for that write was taken for a turn of the event loop, but a write to an idle socket does not yield. An independent, model-run test had 128 short, blocking jobs run 183 times, as no renewal left.
It no longer counts as a turn (`ConformanceRuntimesTest.soDoShortOnesWhoseJobsCanExpire`). These renewals are also hardly batched: with empty handlers and jobs that can expire, Python workers were 3 to 7 times slower, and Node.js workers 2 to 3 times.

**Tests.** `ConformanceRuntimesTest.aNodeHandlerThatBlocksAtOnceHasToldOfItsStart` and `norDoesOneWhoseProcessDiesAsItsHandlerBegins`.

**The connections.** These renewals now have eight senders in place of 64, and a client keeps 16 idle connections at most (`aBurstOfStartsIsToldInAFewRequests`).
While all eight await answers, a start waits for the first of them. What that costs in speed was not measured.

**Open: a node that answers no renewal.** A batch that has waited half a second makes way for another, on another connection, so that a stopped shard holds up no other shard's leases.
So `aNodeWorkerTellsOfManyStartsOverAFewConnections` and `soDoesAPythonWorker` are still expected to fail. Two ways were rejected on paper. A hard limit would let a stopped shard take every connection.
A node reads a pipelined renewal only once it has answered the one before, so a crash would lose it.

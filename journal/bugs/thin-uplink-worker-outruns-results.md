# On a slow uplink, a worker with large results completed hardly any job

**Found by** an independent, model-run test of the clients. At 1 Mbit/s and with results of 60 KB, 442 runs of a Node.js worker completed 39 jobs, and 84 were reruns. Python did likewise.

**Cause.** [The earlier fix](node-worker-outruns-its-results.md) took any slow batch for a stopped shard's. A result stopped counting after 15 s, and a batch made way for another after 0.5 s.
So all batches shared the link, timed out together and were sent again, until they were dropped after a minute.

**Fix.** In both clients:

- A result counts until a node has answered for it. A stopped shard's is answered after 15 s, so it holds up the worker no longer than before.
- The open requests with large results are kept to what the link has been seen to carry in 8 s.
- A result that waits its turn loses none of its time while the line moves.
- Results under 1,000 characters had no bound, and now have one of 256 KiB.

**Rejected.** Timing a batch from the end of its write. Socket buffers and proxies take a whole batch at once.

**Test.** `HttpMishapsTest.aWorkerWhoseResultsLagTakesNoMoreJobsAndKeepsItsLeases` bounds the bytes under way. The parts that take 15 s or more to show, and the bound on small results, have no test in the suite.

**Cost.** A client sends only about 128 KiB of large results until its first is answered.

# A Node.js worker took jobs faster than it reported their results

**Found by** an independent, model-run test of results. With 256 slots and results of 60 KB, a worker grew to 3.4 GB, and 11,017 of 40,746 runs were reruns.

**Cause.** A run freed its slot and stopped renewing as soon as its outcome was queued. That queue had no bound, and renewals waited in it too. Python's had one of 64 MiB, which can also outlast a lease.

**Fix.** In both clients, outcomes with a result or error of 1,000 characters or more have a line of their own, and their leases are renewed until they are confirmed. While 4 MiB of them are unconfirmed, workers take no jobs.
One stops counting after 15 s, or those for a stopped shard would stop the worker for a minute.

**Rejected.** Holding each slot until its outcome is confirmed. Every short job would pay a round trip, and a stopped shard could take every slot.

**Test.** `HttpMishapsTest.aWorkerWhoseResultsLagTakesNoMoreJobsAndKeepsItsLeases`.

**Cost.** Two more threads in Python, and a few more connections for workers with such outcomes.

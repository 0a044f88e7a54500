# A Java worker that failed one type was no longer spared it, if its peers' jobs took seconds

**Found by** an independent, model-run test of the dispatch fixes. A broken worker failed 236 of 300 jobs of 8 s, where it had failed 56.

**Cause.** After [a4d47102](bad-batch-idles-sound-worker.md) only a counted failure began a rest, and a failure counts only once a peer has completed another job. So a trial failed uncounted, and nothing held the worker back. No release had this bug.

**Fix.** That condition is gone. Every failure of a worker that is already spared begins a rest, as the manual says. The same run then failed 59.

**Cost.** A sound worker that is spared, and then fails more bad jobs, rests longer.

**Test.** `FailedTypesTest.norManyMoreIfItsPeersJobsTakeSeconds`.

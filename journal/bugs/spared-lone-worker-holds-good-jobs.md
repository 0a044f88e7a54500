# A spared worker that is left alone holds up good jobs

**Open. Found by** an independent, model-run test of 8f429438 on a real node: 5 runs of 7, against none of 6 on its parent.

**How it shows.** A dozen bad jobs fail at one sound Java worker while its peer completes good ones, so it is spared their type. The peer stops. After 40 more bad jobs, good ones wait 2.1 to 3.5 s beside 64 idle slots. It showed only on a type with no retries.

**Cause.** Since [8f429438](spared-java-worker-burns-backlog.md), every failure of a spared worker begins a longer rest, though no peer is left to take the jobs.

**Why that commit stays.** Without it a broken worker failed 236 jobs of 300, where it now fails 59. That is worse than a wait of seconds. No other fix was tried.

**Test.** `FailedTypesTest.aSparedWorkerWhosePeerHasGoneGetsAGoodJobWithinASecond` is expected to fail. Its job waits 1,200 ms, and 290 with that commit undone. With half as many bad jobs, it waits about half a second either way. The wait depends on where in a rest the good job comes: since young jobs are streamed, 80 to 120 bad jobs let it start in time, so the test sends 200.

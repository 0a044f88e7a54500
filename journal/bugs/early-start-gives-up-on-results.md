# A node that started before its peers gave up on damaged results

**Found by** an independent, model-run test of the core.

**How it showed.** A node with damaged tables came up 10 s before its peers. A split within the next minute copied from it, and 21 of 3,000 results were gone from every copy.

**Cause.** A leftover of [the fix for damaged results](damaged-results-stop-cluster.md). A mend gave up after three silent seconds, even if it had heard nobody, and did not ask again for a minute.

**Fix.** It gives up only once a majority has answered, since the shard serves nothing before that anyway. If some peer was silent, it asks again after three seconds.

**Test.** `FinishedJobsTest.aNodeThatMeetsDamageWhileItsPeersAreDownMendsItOnceTheyAreBack`, which failed before the fix.

**Left.** A split still does without a record that is damaged on a majority while the only whole copy is down, or on its leader while the cluster is held at format 5. Those are counted in `finished_dropped`.

# A node that started before its peers gave up on damaged results

**Found by** an independent, model-run test of the core.

**How it showed.** A node with damaged tables came up 10 s before its peers. A split within the next minute copied from it, and 21 of 3,000 results were gone from every copy.

**Cause.** A leftover of [the fix for damaged results](damaged-results-stop-cluster.md). A mend gave up after three silent seconds, even if it had heard nobody, and did not ask again for a minute.

**Fix.** It gives up only once a majority has answered, since the shard serves nothing before that anyway. If some peer was silent, it asks again after three seconds.

**Test.** `FinishedJobsTest.aNodeThatMeetsDamageWhileItsPeersAreDownMendsItOnceTheyAreBack`, which failed before the fix.

## The rest: a split did not wait

A split still did without a record that was damaged on a majority while the only whole copy was down, or on its leader at format 5. In the simulated world 3 and 7 of 100 results were lost.

**Fix.** A parent sends its child no such page, and keeps its range, until every voter has failed to supply the record. The questions of a mend are now advisory, so they are asked at format 5 too. A node of 0.3.0 counts as silent.
A catch-up still does not wait, since the shard may need that replica, and it takes nothing from the whole copy.

**Cost.** The split waits until that node is back, upgraded or replaced. The parent serves meanwhile, unless the damage first shows in the last walk, when it has already stopped serving that half.

**Test.** `FinishedJobsTest.aSplitWaitsForTheOnlyWholeCopy`, at both formats.

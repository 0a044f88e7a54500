# A deposed leader's counts passed for whole ones (K17)

**Found by** [an independent, model-run check](../outside-check.md), in which statistics gave 513 dead letters, the listing 929, and the next statistics 929. It had not kept the answer's marks, so that case cannot be traced.

**Causes.** We looked for each way in which an old count could go unmarked, and found two. One was [a slow checkpoint](old-counts-are-not-marked.md).
In the other, a leader is replaced during a pause, and answers before it has heard of that. The sum noticed only if the successor answered too.

**Fix.** A shard counts as missing if a majority of its replicas are silent or in a later term.

**Test.** `StaleCountsTest.aLeaderThatWasReplacedInAPauseDoesNotPassOffItsCountsAsWhole`, which failed before.

# A FIFO queue's delay was miscounted, and outlasted its change

**Found by** an independent, model-run test of the SQS endpoint. After a delay of 900 s was set to 0, a group's messages still waited. Of 50 delayed messages in one group, 49 counted as visible.

**Cause.** A send fixed its due time for good. And a tally has one state for each job, so one that is both blocked and delayed counted only as blocked.

**Fix.** A shard's leader passes over the jobs of FIFO queues whose delay has changed or is not 0. It gives the new delay to messages that still wait out the old one, and counts the blocked ones that are not yet due.
A new leader makes such a pass too. A sweep by `SetQueueAttributes` was rejected, as a gateway that died would leave it half done.

**Cost.** The pass reads up to 256 jobs a tick, and the count is as old as the last pass.

**Still open.** In other queues, a delayed job behind another of its order key counts as blocked, and not as delayed.

**A race.** The first test failed in one run of four. A delay that changed and changed back between two passes was missed. Noting changes at each tick still missed those between two ticks, so a map that no tick has seen now counts as a change too.

**Tests.** `SqsLivesTest.loweringAFifoQueuesDelayFreesTheMessagesThatWait` and `delayedMessagesOfOneGroupAllCountAsDelayed`; `SqsCallsTest.aFifoDelayThatIsSetOnlyBrieflyHoldsNoMessage`.

This entry also covers the find `delayed-fifo-messages-count-as-visible`.

**Closed in 0.5.0.** [A later entry](../unknown-is-an-answer.md#what-earlier-fixes-had-left) says what became of the rest.

# Jobs that were only late drained one to a poll

**Found by** `chaos` seed 683643, and then by an independent, model-run test.

**How it showed.** After 400 jobs had outlasted their leases twice, pollers that asked for 100 got one job in each of 400 polls.

**Cause.** Only subscribed workers got suspects in growing groups, only after five seconds of running, and never again once a group had been lost.

**Fix.** Polls get groups too. Groups also begin after 32 completions, and begin again that long after a lost one. See [suspects-apart.md](../suspects-apart.md).

**Cost.** A culprit among many suspects may crash one more worker, in a group. No job is charged for that.

**Test.** `CrashSuspectsTest.jobsThatWereOnlyLateDrainInWholeBatches`. `SuspectPollsTest` needed three times the suspects, as they now ran out before its last step.

## Jobs that are late every time

In `chaos --seed 862787 --rate 750` on four shared cores, the last few hundred jobs drained at one to three a second, for about ten minutes. They were probably the kind that outlasts its lease at nearly every first attempt.
Such jobs are spared at a busy address, reach their fourth loss, and then take turns there, and their groups keep being lost.
A late report shows that its worker lived, so `LateJobs` lets that job's next run skip the turns. Clearing it for good would let it follow a culprit up the count, and resetting its losses would let it be late for ever.
A job whose worker never reports cannot be told from a culprit, and still takes turns. The test is `CrashSuspectsTest.jobsThatAreLateEveryTimeDoNotQueueUpAtTheirAddress`.

# Jobs that were only late drained one to a poll

**Found by** `chaos` seed 683643, and then by an independent, model-run test.

**How it showed.** After 400 jobs had outlasted their leases twice, pollers that asked for 100 got one job in each of 400 polls.

**Cause.** Only subscribed workers got suspects in growing groups, only after five seconds of running, and never again once a group had been lost.

**Fix.** Polls get groups too. Groups also begin after 32 completions, and begin again that long after a lost one. See [suspects-apart.md](suspects-apart.md).

**Cost.** A culprit among many suspects may crash one more worker, in a group. No job is charged for that.

**Test.** `CrashSuspectsTest.jobsThatWereOnlyLateDrainInWholeBatches`. `SuspectPollsTest` needed three times the suspects, as they now ran out before its last step.

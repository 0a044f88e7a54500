# A leader that woke from a pause of its clocks dated jobs and completions early

**Found by** simulator seed 810001406 at 078c51e7, and then on real nodes by an independent, model-run test of clocks.

**How it showed.** With one node down, a leader stood still for 3 s with its clocks, and kept the lead. Jobs that it saved as it woke were dated 2.9 s early, and a purge by age removed 40 and 80 of 120.
Completions in that moment were remembered and kept for 3 s less, so 86 of 120 repeated IDs made a second job.

**Cause.** `DatedMessages` holds a delay, an expiry or a retry until peers have confirmed the time. Plain enqueues and completions did not wait, and got the time at which the machine stopped.

**Wrong guess.** That all three nodes' clocks had stopped, which would have been a stated limit. Only the leader's had.

**Fix.** Acknowledgements show the leader the pause, and it [dates its uncommitted decisions again](../dating-after-a-pause.md) before it answers. That entry has the cost.

**Test.** `PausedLeaderEnqueueTest`.

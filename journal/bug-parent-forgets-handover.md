# After `accept-risk`, a parent can keep the range that its child has taken over

**Open.** **Found by** reading the salvage code, and shown on simulated nodes.

**Cause.** The survivor's log ends before the handover, so the parent serves its whole range beside the child. Jobs that both have run twice.
Jobs that it saves before the map lists the child stay with it, where no look-up, cancel or repeat of their ID finds them.

**Not safe.** Cutting the range to the map's would delete those later jobs as strays.

**Tried.** The parent keeps its logged range, stops serving what the map has taken, sends those jobs to their owner as a salvage would, and cuts the range last. A draft passed both tests, but still lacked the step that stops serving, without which it can lose a job.

**Tests.** `SplitAndLossTest.aParentThatHasForgottenItsHandoverPassesOnItsLaterJobs` and `aParentThatHasForgottenItsHandoverRunsNoneOfItsChildsJobs`, which are expected to fail.

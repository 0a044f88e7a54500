# After `accept-risk`, a parent kept the range that its child had taken over

**Found by** reading the salvage code, and shown on simulated nodes and by an independent, model-run script on real ones, where 101 of 600 saved jobs never ran.

**Cause.** The survivor's log ended before the handover, so the parent served its whole range beside the child. Jobs that both had ran twice. Those that only the parent had were hidden from look-ups, cancels and dedup.

At its next split such a parent gave up all the hashes above the new child's first, and deleted as strays those that lay beyond that child. That lost the 101: their first child had had its own loss and was empty, so the parent's copies were the last.

**Fix.** The parent stops serving the hashes that the map gives to others. It sends those jobs to their owners as a salvage would (`Leftovers`), and cuts its logged range last, which tells a new leader what is left to do.
After a loss it gives away only a range that ends where the split's does.

Cutting the range at once would have deleted the jobs that the parent saved after the loss.

**What it leaves.** Until the parent's map lists the child, both serve the range, so a job that both have can run twice. A job that is on its way to its owner is not found there yet, as in a salvage.
Below cluster format 4 the child cannot tell which jobs it has finished, and runs them again.

**Cost.** The parent's next split, and purges and listings there, wait until it has passed the jobs on.

**Tests.** `SplitAndLossTest.parentsThatGoOnFromAnEarlierStateRunEachLaterJobOnce` and `aParentThatPassesOnItsLeftoversLosesNoJobOfAClientWithAnOldMap`.

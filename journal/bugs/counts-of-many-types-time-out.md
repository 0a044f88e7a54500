# A queue with 25,000 types gave no counts on a starved node

**Found by** `MissingShardsTest.norDoesSqsLeaveOutWhatTheStatisticsOnlySum`, three times on a crowded machine.

**How it shows.** `GetQueueAttributes` gets 503 after 15 s. On four cores it takes 0.6 to 1.2 s. With the node and the test on one core it failed in one run of one.

**Cause.** Not traced. The call sums a row for every type, twice. By reading, `ControlCalls.reconsider` also forgets a try whose node is silent for a moment, so an answer that was on its way is thrown away and the work starts again.

**Open.** No fix was tried. A forgotten try could go on listening for its answer.

# A leader that is lost just as it wakes from a pause leaves early dates

**Open. Found by** reading the fix for [paused-leader-dates-jobs-early](paused-leader-dates-jobs-early.md), and shown in a test.

**How it shows.** A leader stands still with its clocks, and its peers elect no other. It wakes, sends an entry of plain jobs, and crashes before the first acknowledgement. Its successor commits the entry, with dates that are early by the pause. A purge by age with a bound inside that pause removes those jobs.

**Cause.** Only the leader that made an entry knows that nobody has been told of it, and so may [date it again](../dating-after-a-pause.md).

**What was tried.** That fix narrowed the bug from every such pause to the loss of the leader within one round trip of waking. A successor cannot date its inherited entries again, as their jobs may have been confirmed and listed.
Holding every enqueue for a round trip would close it, and was turned down for its cost. Not tried: a follower that marks an entry whose stamp was behind as it came, and tells the successor in its vote.

**Test.** `PausedLeaderEnqueueTest.soIsOneIfThatLeaderCrashesAtOnce`, which is expected to fail.

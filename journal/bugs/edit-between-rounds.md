# An old payload ran long after it was replaced

**Found by** an independent, model-run test of joins, which saw it once, and pointed at `Session.jobReplaced`.

**Cause.** A dispatcher keeps its buffered jobs when a relay or a new leader opens a round. A replacement between two rounds was never reported, so the old payload stayed, and ran before the new one.

**Fix.** At each opening the relay reports the held jobs that have a later payload, or are dead.

**Not done.** A first test dropped the notice itself, and passed without the fix: a dispatcher that misses a message empties its buffer.

**Cost.** Replaced jobs are sent again after each opening, which reads the statuses of the cold jobs that are held.

**Test.** `EditedJobTest.anEditBetweenTwoRoundsReachesTheDispatcherThatHasTheJob`.

# A split never ended while a few delayed jobs failed

**Found by** an independent, model-run test of real nodes.

**How it showed.** Three nodes of 512 MB held 1.5 million delayed jobs, and about 20 a second failed. A fourth joined, and a healthy member ran out of heap. Once [replicas waited for memory](restart-replays-errors.md) none died, but no split had ended after 150 s.

**Cause.** A spill knew only the log index of its last changed status. One change made a pass resend the status of every job in that spill, so no pass was shorter than the one before. The last, during which the range takes no jobs, was as long.

**Fix.** `StatusHistory` remembers which cold jobs changed, in runs that grow with their age, so a pass gets at most about twice what has changed. Hot jobs already had an index each, which is now used. Nothing that is stored or sent has changed. The same run now ends both splits in 39 s.

**Not chosen.** An index in each status row would be exact, but a pass would still read every row, so the last one would still grow with the backlog.

**Cost.** Each replica takes up to an eighth of a spill file's size in heap: about 1 MB on the smallest node, and 8 MB at most. A pass from before what the history reaches, or from before the source's own start, resends whole spills as before. So does the first pass of a child's new leader.

**Test.** `ChangedStatusesTest`: after 50 failures a split was sent 1,047 statuses, and a catch-up 2,000. `StatusHistoryTest` has the bounds.

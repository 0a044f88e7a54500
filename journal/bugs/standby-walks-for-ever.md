# Beside a deep and busy backlog, a standby never reached a snapshot

**Found by** an independent, model-run test of the standby, on real nodes.

**How it showed.** A small primary held five million delayed jobs, and took 45,000 snoozes a second of 4,000 others. After a cut of 30 s no snapshot came, and `mirror status` exited 0.

**Cause.** A walk of the shard took longer than `TouchedJobs` remembered, as that kept every touch and not every job. So each walk was followed by another.

**Fix.** For a standby that has pulled in the last 20 s, the leader folds older touches into bitmaps. A standby that is behind the lists then takes all of them in one stretch, and goes on from their head. A lag of over 30 s is a trouble.

**Test.** `TouchedJobsTest`. On real nodes the standby was level 12 s after the cut, though a busy machine gave only 26,000 snoozes a second.

**Cost.** Half as much memory again for those numbers, and an insertion into a bitmap for each touch, at the leader and only while a standby is behind. One that keeps up costs nothing more.
A snapshot still needs one page to hold all that changes during a round trip, which is about 10,000 jobs of a shard.

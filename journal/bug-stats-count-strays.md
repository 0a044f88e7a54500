# After a split, statistics count the child's jobs twice for a while

Open. **Found by** an independent, model-run test of memory, which read 4.22 million unfinished jobs of 3.2 million just as a split ended.

**Cause.** The parent keeps the jobs that it gave away until the map lists the child, and then removes them, 4,096 at a step. Both shards count them meanwhile. No job runs twice, and the counts are never too low.

**Weighed, and not built.** A shard tallies its jobs by type and not by hash, so it learns which are the child's only by the walk that removes them.
Calling the shard missing until then would fail `/v1/stats` and `status` for the whole walk, after every split. An estimate from the share of the hashes could be too low, and make a queue look empty.
The child knows the exact tallies as it opens. It could send them to the parent, which would store them and count them down. That is a new message and a stored row for each type.

**Test.** `SplitCountsTest.eachJobIsCountedOnceAsASplitEnds`, which is expected to fail.

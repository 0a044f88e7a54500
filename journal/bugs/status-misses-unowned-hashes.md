# `status` exited 0 while hashes had no owner

**Found by** reading.

**Cause.** It looked for leaders only among the shards that the map lists as owners. There are none until the first shards have formed, and the child of a split is not one, though its parent may have given up the range.

**Fix.** It exits 1 in both cases, and says which.

**Cost.** The figures do not say whether a parent has given up its range, so a child with no leader counts even if it has not.

**Test.** `ClusterLifeTest.statusFailsWhileHashesHaveNoShard`, for the first case.

# Founding anew crashed nodes that owed a part's end

**Found by** an independent, model-run test of the founding after a lost map, on real nodes.

**How it showed.** Parts completed just before every node lost its map. After `accept-risk 0` the nodes exited ten times with a `NullPointerException`, and none of 100 jobs came back as a letter.

**Cause.** The old shards open with the new cluster's first map, and are set aside only once its own shards have formed. Meanwhile they elected leaders and served. One that told a part's end looked for the batch's shard in a map that had none.

**Fix.** A leader does not begin to serve a shard of an earlier era that the map does not list (`ShardLeader.lacksMap`). A check for null in `ShardMail` would have left [the other symptom](fresh-start-runs-paused-jobs.md).

**Cost.** None known.

**Test.** `FreshStartTest.theOldShardsDoNothingWhileTheNewOnesAreAwaited`.

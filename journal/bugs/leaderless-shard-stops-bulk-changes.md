# One shard with no leader stops every bulk change (K53, open)

**Found by** reading. A simulated cluster shows it: with one shard down, a client gets no bound. The change fails, and touches nothing.

**Cause.** [A bound](../removal-bounds.md) is the latest of all leaders' times, and each shard ties it to a place in its log. `Sweeps` also takes the shards in order, and stops at the first that fails.

**No fix was built.** One looks possible. These were weighed on paper:

| Option | Against it |
|---|---|
| Take the bound from the shards that answer | A silent one that returns during the sweep has no tie, and its clock may have been ahead. A purge could succeed and leave its last jobs, or take jobs restored since |
| Take a bound for each shard as the sweep gets there | An HTTP caller's request holds one `to_ms`, and a late copy would take new bounds |
| A bound that names the hashes that it covers, and a sweep that passes over the rest and then fails | Safe. It needs new forms of `to_ms` and of the cursor, and a reply for a partial change |

**Test.** `CutOffTest.aBulkChangeGetsItsBoundBesideAShardWithNoLeader` is expected to fail.

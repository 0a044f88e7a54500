# With its standby away, a drained primary regains only part of its room

**Open.** **Found by** an independent, model-run test of the standby, on real nodes.

**How it shows.** A primary of one node is filled to its quota with 220,000 parts that have no payload. Its standby is killed, and every part completes. In two runs it then refused enqueues after 118,000 and 119,000 jobs. With the standby up it took 245,000. `status` blames IDs that `remember_ms` holds, though no policy has that.

**Cause.** A standby's shards are copied at different moments, so it could have a part's end and lack the count. `PartDebts.clear` therefore keeps a record of each end until the standby has the count, for up to seven days (`Standbys`). It drops the payload, which frees nothing where there was none.

**Not tried.** Promoting to a cut that all shards share, which would need no such records. See [the fan-outs that are lost](promotion-strands-fan-out.md) for want of one.

**Test.** `AbsentStandbyRoomTest.soItDoesWhileItsStandbyIsAway`, expected to fail. The test above it passes, with the standby up. At its quota of 6 MB the primary took 10,500 parts. 20 s after the last had completed it took no job at all, against 11,500 with the standby up.

# A lost disk that turned up replaced the cluster's map

**Found by** an independent, model-run test of recovery. After `accept-risk` the cluster grew and saved 600 jobs. A missing disk came back with a map of a higher version. Every node took that map and deleted the shards that it lacked, with 380 of the jobs.

**Cause.** An accepted loss made the Raft term jump, but the map's versions went on from the survivor's. Two histories used the same numbers, and every node and client compares maps by number.

**Fix.** After an accepted loss the control group's leader first asks every member for its cached map, for up to 3 s (`MapRecovery`). It commits the latest whole, at the first version of a new era (`Eras`), which is the term's epoch times 10^12.
Any map from a lost disk is then older, and too far behind for deltas, so no comparison had to change. The entry is of a kind that the last release reads. If every copy of the group was lost, the cached map's era keeps the new term above the old ones.

**The same mistake elsewhere.** Shard IDs were used again too. A shard that only the lost disks knew could meet a later one with its ID and the same terms, or be taken for one that had failed to form, and be deleted. Each era now has its own million IDs.

**Not chosen.** Taking cached maps only until the first commit leaves the old disk's node on its own map for good.

**Cost.** Changes of the map wait up to 3 s longer after an accepted loss, if a member is down. A change that only a silent node knew is lost, but the jobs of any shard that it made [are salvaged](returning-disk-is-erased.md).

**Tests.** `ReturningDiskTest.itsMapUndoesNothingThatWasSavedSince` and `aShardThatOnlyTheLostDisksKnewIsNotTakenForALaterOne`.

# A split that ended without a control majority stopped its range

**Found by** an independent, model-run test of operations. Two of three control nodes were killed during a split. Half of the enqueues and look-ups failed from then on, with every replica up.

**Cause.** A split ends in the logs of its two shards, but only a new map could tell anyone. The parent turned requests away, and no client knew to try the child. For the same reason the parent made no ticks, statistics counted the moved jobs twice, and limits did not count the child's leases.

**Fix.** While it knows no control leader, the child's leader tells every member that it serves its range. `Topology` lays that over the map, for nodes and for clients, which ask for the map when a splitting shard turns them away. The fact is committed in the child's log and never changes, so it needs no further agreement, and nothing is stored.

| Option | Why not |
|---|---|
| End a split only while the control group is up | It can still fail between the parent's last entry and the new map |
| Change the map first | The range takes no jobs during the whole last pass, or for good if the child runs out of room |
| The parent's redirect names the child | It mends clients, but not ticks, limits or statistics |

**Cost.** The range waits until the child's node has missed three heartbeats, which takes a second or two. A Java client of the last release still waits for the control group.

**Test.** `SplitWithoutControlTest`.

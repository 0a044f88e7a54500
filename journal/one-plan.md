# One plan for moves and splits

## The problem

In an hour's brownout on 27 machines, the planner made the incident worse three times. A zone's return copied about 56 GB where the zone had missed 4. Removing a dead node set off 37 splits, about 72 GB.
Of 58 moves after three nodes joined, 25 went to them. Each rule was sensible alone, but acted on one moment, on whichever node was idle, and as if a copy were free.

The planner's tests could not have shown it, as a copy there took no time and had no bytes. So the first step was `CopyingCluster`: the real roster and planner, with shards that hold bytes and copy at 40 MB/s.
Given the real run's times, it made the old planner repeat all three faults at about their real size.

## The replay

`IncidentReplayTest`. The old planner's rows are three seeds, which pick the nodes that lag now and then. The new planner's are the same for all three.

| Phase | Real run, estimated | Old, replayed | New, replayed |
|---|---|---|---|
| A node is destroyed | 6 moves | 5.4 GB, 6 moves | 5.4 GB, 6 moves |
| It is removed | 72 GB, 37 splits in all | 36 to 67 GB, 18 to 41 splits | 0 |
| A zone returns | 56 GB, 55 moves | 43 to 75 GB, 41 to 55 moves, up to 19 splits | 0, beyond what it missed |
| Three nodes join | 58 moves, 25 to them | 53 to 66 GB, 63 to 78 moves | 28 GB, 16 moves, all to them |
| The backlog drains | | 0 | 0.3 GB, 4 splits of nearly empty shards |

Each row has a cause of its own, so it also says what one change gains: splitting only for measured strain, restarting the 30 s when an outage ends, and waiting for the planned node.

## The design

`Layout` works out where every replica is to end up, and `Copies` starts what the nodes can bear. The layout is worked out afresh at each step, with the moves under way taken as made.

| Choice | Why |
|---|---|
| No stored plan | It would be a new format, and stale after each fault. A fresh one agrees with the last, as every move for balance lowers the sum of the squared loads |
| Greedy, not a minimum-cost flow | Shards differ in size, so a flow is not exact either. Greedy came within 1% of the least in total, so a flow was not built |
| A repair is undone by comparing bytes | Each heartbeat has the bytes of each replica. The same rule leaves a repair alone if its node returns empty, or if it is all but done |
| The last nodes of an outage get 30 s more, not the rest of 15 minutes | To a new control leader all nodes are silent at first, so a dead node would have got 15 minutes |
| Load is the median leader's, and every split goes by width | One hot hash moves neither. Sampling hashes would have needed work for each job |
| Shards of up to 64 MiB still split when nodes join | That is not overload or room. But it copies next to nothing, and a grown cluster then has the shape of a founded one before its first incident |

An undone move showed a gap. A leader in the joint stage still reported its old voters, which now looked like the target. It reports none until the change has ended.

## Random stories

`LeastCopyingTest` has 3 to 1,000 nodes in one to four zones, and up to eight events a story. "The least" is the lower of what the nodes gained, and what leavers held plus what arrivals lack of an even share.
Splits count towards it only where a disk may be short of room. These are 120 seeds that played no part in the design (`-DfirstSeed=1000 -Dseeds=120`). Each planner is judged from its own layout.

| Event | Old: copied, least, in GB | Over 1.5 times | New: copied, least | Worst |
|---|---|---|---|---|
| A zone is cut off and returns, perhaps with joins | 1,982, 227 | 57 of 57 | 183, 183 | 1.00 |
| A node returns late | 814, 407 | 55 of 122 | 297, 297 | 1.00 |
| Growth by up to a quarter | 2,961, 1,541 | 83 of 113 | 1,331, 1,331 | 1.00 |
| The same, or fourfold below 20 nodes | 4,299, 3,025 | 58 of 116 | 2,587, 2,587 | 1.00 |
| Replacement | 5,636, 4,038 | 56 of 122 | 3,689, 3,690 | 1.11 |
| Removal | 2,846, 1,974 | 5 of 114 | 1,844, 1,842 | 1.25 |
| Death | 510, 450 | 2 of 109 | 449, 445 | 1.25 |
| Whole stories, median and worst | 1.52 and 4.13 times | | 1.00 and 1.04 times | |

Among 300 other seeds, one event cost twice the least: zones let a replica go only to a node that then passed another on. So the test allows an event one replica more than 1.5 times, and a story nothing more.

## Wrong guesses

- **Splitting for room at 30% of a disk,** as before, cost up to three times the least when one node took a second replica. That early it is worth it only while the backlog grows. Otherwise it waits for 60%.
- **Evening out to 1.15** paid four more moves after a drain of six. A costly move now needs 1.5, unless its node lags or needs room.
- **Balancing beside a repair** moved a shard off the repair's new node. The repair was then undone, and the shard had to be replaced. Balance now waits for repairs to end.
- **Calling a backlog still unless it had gone one way for a minute.** That is also true of the first minute of every recovery. On 27 real machines, three newcomers rightly got nothing during the brownout, and then 18 moves and 4 splits in the recovery, where healthy jobs waited up to 23 s.
  The replay of those times made 21. Now one turn is allowed, and no shard counts as cheap while the backlog drains, so it makes none until afterwards.

## Teams

Founders form teams of three that hold only one another's shards, so a node has two peers. Among like moves, the one that keeps peers together wins. After the replay's death and three joins, 22 of 29 nodes still had two peers, and none over six.
The price is that a dead node's six shards are sent by two nodes, four at a time.

## What is left

- A repair waits for its planned node. One new node beside a dead one gets all of its replicas, two at a time, where spreading them would restore the third copies sooner.
- With one replica a node and disks over about half full, no node can take a second, so a shard that lacks a copy [is split first](bugs/lost-copy-fits-nowhere.md).
- Leaders are evened out by width, so the leader of a hot hash keeps its other shard.
- [Runs on many machines](small-machines.md) have been short. `scripts/grow-and-shrink` went from 3 nodes to 12 and back with 438,558 jobs, none lost or rerun. That run was void for latency, with 12 servers on six shared cores.

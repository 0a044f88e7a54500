# A cluster that had lost every copy of its map could not get its jobs back

**Found by** an independent, model-run test on real nodes, which damaged `control/map` and `control/state`, or removed `control/`. With one node, that is one disk.

**How it showed.** `status` said that the cluster had not been founded, `init` that it had, and `dev` that the node waited for other nodes. The log said that the files would be fetched again. `accept-risk` got no answer. The jobs stayed on disk.

**Mended in part, at first.** The log and `dev` now say what is wrong (`LostMapWarning`). An older copy of the two files gets the jobs back.

**Tried.** Founding a new cluster, and putting the old files under its `damaged/`, as for a removed node. Its shard had accepted no loss, so the node deleted them unread. They carry no cluster's ID by which it could tell.

**Cause.** No shard opens without a map, and only a peer could supply one.

**Fix.** `accept-risk 0` at a node that has jobs and no map founds a new cluster (`FreshStart`), once every seed has answered and none has sent a map for three seconds. Its first map is of a later era, so it has none of the old shards' IDs. Nodes already salvage a shard that the map has lost, and that does the rest, also on nodes that join later. The number of copies is taken from the old shards' voters.

**A wrong guess.** A test with three copies saw jobs start, and we blamed the old shard's leader. In fact that cluster was so young that its log still had the control group's entries, and the map had come back by itself. With an older cluster none starts, so the guard that we had written was dropped. [It was needed after all](fresh-start-runs-paused-jobs.md).

The simulated tests passed while the real command still got no answer, since a client does not connect without a map. The command now speaks to the node directly, as `init` does. So an embedded node cannot be mended through its own client.

| Option | Verdict |
|---|---|
| Make a map from the shards' stored ranges and voters | It lacks the policies, so paused types would start. It must also hear from every node, which only the map lists |
| Set the files aside, and let `init` found a cluster | Shard 1 of a node that joins later would pass for the new shard 1. Scripts also run `init` unasked |
| Keep the cluster's ID | An empty map of a later era would outrank the real one, if that had only been out of reach |
| **A new ID and a later era** | No new message or file, and no second way to salvage |

**Cost.** Policies, schedules, results and rates' last starts are gone. Nothing holds back jobs that producers send before the policies are set again. A node that still knows the old ID is turned away until its `control/` is moved out. If no shard's voters can be read, the cluster gets three copies if the node has seeds, and otherwise one.

**Tests.** `LostMapTest.anOperatorCanLetItGoOnWithNoSuchCopy`, which was expected to fail, and `FreshStartTest`.

# Open: a cluster that has lost every copy of its map cannot open its shards

**Found by** an independent, model-run test on real nodes, which damaged `control/map` and `control/state`, or removed `control/`. With one node, that is one disk.

**How it showed.** `status` said that the cluster had not been founded, `init` that it had, and `dev` that the node waited for other nodes. The log said that the files would be fetched again. `accept-risk` got no answer. The jobs stayed on disk.

**Mended in part.** The log and `dev` now say what is wrong (`LostMapWarning`). An older copy of the two files gets the jobs back.

**Tried.** Founding a new cluster, and putting the old files under its `damaged/`, as for a removed node. Its shard had accepted no loss, so the node deleted them unread. They carry no cluster's ID by which it could tell.

**Not built.** `accept-risk 0` could make a map from the shards' stored ranges and voters. It would lack the policies, so paused types would start and limits would be gone. It would also have to hear from every node, which only the map lists.

**Tests.** `LostMapTest`. `anOperatorCanLetItGoOnWithNoSuchCopy` is expected to fail.

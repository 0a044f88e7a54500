# A full node with young shards stopped on a damaged log, though it had peers

**Found by** reading the salvage code, and shown on simulated nodes. The node asked for free space, as an only copy does, and did not start without it.

**Cause.** With no room to copy its damaged log, a node moves it aside if it has peers. It looked for them in the index, where a shard has no row until its first checkpoint.

**Fix.** The number of copies in the node's map counts too. The index still answers if the map is damaged.

**Cost.** The map is read once more at each start.

**Test.** `YoungShardDamageTest`.

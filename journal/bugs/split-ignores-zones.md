# A split put two of three copies in one zone

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Five nodes in zones a, a, b, b and c held a backlog, and the node in c was 70% full. A sixth joined a. Two shards split, and both new ones were on a, a and b. When zone a was killed, 18 of 200 enqueues were not saved.

**Cause.** A split chose by zone only among the nodes that had room, so it passed over a zone that had none. No move could mend that while the zone stayed full.

**Fix.** A split waits if its new shard would have more copies in one zone than the old one has. Keeping the new shard on the old one's full node was the other way, but for a while that node would hold the half twice.

**Cost.** While one zone is that full, nodes that join another get shards only by moves.

**Test.** `PlannerTest.aSplitWaitsForRoomInEachOfItsParentsZones`.

# A lost copy was not replaced where no node had room for a whole shard

**Found by** reading (K102), and then shown in a test of the planner.

**How it showed.** Each of 96 nodes held one replica and was 52% full. One was lost, and its shard stayed on two copies for good.

**Cause.** No node could take a second replica, and only a shard with all its copies was ever split.

**Fix.** A shard whose lost copy fits nowhere is split, onto any nodes that have room for half. The other half is then repaired as usual.
That is done only while there are under half as many shards as nodes. With more, it is room that is lacking, and shards never merge.

**Cost.** Like any repair, it may nearly fill those nodes. Over two thirds full, not even a half fits, and the copy waits for room or a new node.

**The other half of K102 is no bug.** A repair whose zone is full puts two copies in another zone. No placement has three zones then, and the alternative is [two copies](../zones.md). The copy goes back once its zone has room.

**Tests.** `ZonesTest.aLostCopyIsReplacedThoughEachNodeIsOverHalfFullWithOne`, which failed before, and `itGoesBackToItsZoneOnceThatHasRoom`, which did not.

`alsoIfEachIsOverTwoThirdsFull` is expected to fail.

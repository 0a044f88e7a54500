# After an accepted loss, a replica that was merely far behind is set aside

It was known from [the design](../lost-majority.md). The usual case is a node that was down while the operator accepted the risk of going on without it. It cannot tell where the histories part, so it reports that it has diverged, and sets all its node's replicas aside.

**The wrong result** was that its salvage brought back every job that had finished while it was away. [Asking before each removal](returning-disk-is-erased.md) would have made that more common. A shard now records below which number it lost no job (`Survival`), and a salvage leaves those out.

**What stays** is the report, and a catch-up of the node's other replicas, since they share an index. Both cost only time. Recording in the membership how far the old log was kept would spare them. It was not built, as it would be a second stored proof that allows deletion.

**Test.** `ReturningDiskTest.aNodeThatWasMerelyBehindRunsNoFinishedJob`.

**Since then** the record of what survived has given way to [salvaged dead letters](../salvaged-dead-letters.md).

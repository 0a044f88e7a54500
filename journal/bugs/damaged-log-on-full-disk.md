# A damaged log on a full disk was cut with no copy

**Found by** an independent, model-run test of storage. One bad sector cost the 1,899 whole jobs behind it.

**Cause.** When the copy for salvage found no room, recovery logged that and went on.

**Fix.** With one copy the node stops, and says how much room it needs. With peers it moves the log aside with its replicas, which takes no room. Hard links would not do, as the log writes its files in place.

**Cost.** A full node with one copy stays down until someone frees room. One with peers fetches all its replicas again.

**Since then** a node with one copy [moves its log too](damaged-log-copy-passes-quota.md), and no longer stops.

**Tests.** `DamagedLogTest.withNoRoomForACopyOfTheLogTheNodeMovesItAndCutsNothing`; `SalvageTest.aFullNodeWithPeersMovesItsDamagedLogAsideAndDeletesNoneOfIt`.

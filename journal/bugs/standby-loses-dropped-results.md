# A standby never gets back the results that were dropped for room

**Open. Found by** an independent, model-run record of a standby's clients, in [3 of 13 runs](../standby.md#an-independent-record-on-real-nodes).

**How it shows.** Either cluster's disk is full for a while, and it drops records of finished jobs. The standby lacks those for good, though the other cluster has them. No job is lost.

**Cause.** The cursor for those records only moves on, and the primary's drops are copied too.

**Not tried.** A standby with room again could ask for the numbers that it has dropped, as it does for [damaged jobs](damaged-standby-claims-no-loss.md).

**Test.** `StandbyTest.aStandbyThatHasRoomAgainHasTheResultsThatItDropped`, expected to fail.

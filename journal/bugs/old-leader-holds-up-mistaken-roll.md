# A roll from too old a format can stop at its last old node

**Found by** the `mistaken-roll` check of `scripts/check-upgrades.py`, at 94ba299f. It rolls a cluster of 18101d19 straight to this release, which the manual does not allow.

**How it shows.** Two of three nodes are upgraded. They should raise the format, but elect no leader. `status` says to start every node on this release, and once the third is, the cluster goes on with every job.

**Cause.** The old leader took an entry of the control group after its last follower had stopped. A returning replica votes only once it has what its peers had, and an upgraded one takes no entries from an old node.

**Wrong guess.** That it was new. It showed in 2 of 17 further runs at 94ba299f, and in none of 16 at c47a851a. But with policies changing as the second node stops, c47a851a stopped in 3 runs of 3.

**Closed by** [one stop](../one-stop-upgrade.md). The mechanism that tried to let two upgraded nodes go on beside an old one is gone, since their messages now differ. A mistaken roll always waits, says so, and can be finished or undone.

**Test.** `OneStopUpgradeTest.aMistakenRollEndsEitherWayThoughTheLastOldNodeHasAnEntryThatTheOthersLack`, and two checks of `scripts/check-upgrades.py`.

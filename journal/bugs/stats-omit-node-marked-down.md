# Above six nodes, statistics left out a live node that was marked down

**Found by** the simulator, during the fix of [another effect of a cut link](cut-link-stops-limited-jobs.md).

**How it showed.** One of eight nodes was cut from the control group's leader, and from no other. After 30 s, statistics listed it as silent, even at a node that reached it. A shard that it led was missing until the lead had moved.

**Cause.** Heartbeats did not go round a cut link, so the node was marked down. Above six nodes, `Inquiries` asks no node with that mark.

**Fix.** Heartbeats and their answers go round, as for [a late pause](pause-late-in-link-cut.md), so the node stays up.

**Cost.** Its replicas no longer move after 30 s. One that the control group's leader leads stays behind until the link is back, as beside any other cut link.

**Test.** `CutLinkTest.statisticsOfALargerClusterHaveANodeThatIsCutFromTheControlLeader` failed before.

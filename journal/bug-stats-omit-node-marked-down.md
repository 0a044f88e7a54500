# Above six nodes, statistics leave out a live node that is marked down

**Found by** the simulator, during the fix of [another effect of a cut link](bug-cut-link-stops-limited-jobs.md). Open.

**How it shows.** One of eight nodes is cut from the control group's leader, and from no other. After 30 s, statistics list it as silent, even at a node that reaches it. A shard that it leads is missing until the lead has moved.

**Cause.** Heartbeats do not go round a cut link, so the node is marked down. Above six nodes, `Inquiries` asks no node with that mark.

**No fix was tried.** Heartbeats could take the detour too, or statistics could ask such a node without waiting long for it.

**Test.** `CutLinkTest.statisticsOfALargerClusterHaveANodeThatIsCutFromTheControlLeader` is expected to fail. It passes without the cut.

# One cut link in a split's last pass stopped the child's range

**Found by** an independent, model-run test of the core. The link between the two leaders was cut just after the parent had given up its range. That range took no jobs until the link came back.

**Cause.** The child took pages only straight from the parent's leader. Both leaders kept their majorities, so neither was replaced.

**Fix.** A follower of the parent that is asked for the same page for half a second passes the request to its leader, and the page back (`PageDetours`). No message changed.

**Not chosen.** If the child's leader handed over, its preferred leader would soon take the group back.

**Since then** [`Detours`](cut-link-stops-limited-jobs.md) has replaced that. It goes through any node, so it also serves a cluster with one copy, as `soDoesOneWithASingleCopy` shows.

**Test.** `SplitFaultsTest.aSplitEndsThoughTheLinkBetweenItsLeadersBreaksInTheLastPass`.

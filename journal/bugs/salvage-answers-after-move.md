# A shard that moved during its salvage answered without its jobs

**Found by** an independent, model-run test of the operator's tools. With one copy, a node was drained as it salvaged. The shard's new node said that saved jobs did not exist, and saved repeats of their IDs. A split after a join did the same with no command.

**Cause.** Only the salvaging node knew to hold the shard's requests, and it stopped doing so once the map listed a second node.

**Fix.** The hold now lasts as long as the map lists the node at all. Meanwhile its replica begins no change of voters and gives no page to a split's child. The node enforces that itself, as the planner would hear of a salvage only after it may have acted.

**Cost.** Such a shard moves or splits only after its salvage.

**Tests.** `SalvageAndMembershipTest.theShardDoesNotMoveMeanwhile` and `theShardDoesNotSplitMeanwhile`.

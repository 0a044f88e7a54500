# A full node whose ballast is spent cannot start once its index is damaged

**Open. Found by** seed 20076 of the `full` [altered storms](simulator.md), on d9840177. Shards that needed the node's answer waited for it.

**Cause.** With no room to copy its log, the node moves it aside, and then has none for a new one. It may delete its old files only when a leader says that they are not the last copy, and it cannot ask before it has started.

**Considered.** Making the new log from the old one's files would overwrite what may be the last copy of jobs. Asking first needs a way to start with a network and no log. Neither was built.

**Test.** `OutOfRoomTest.aFullNodeWhoseBallastIsSpentStartsAfterItsIndexIsDamaged`, expected to fail.

# A shard waits when its majority needs a full replica that lacks jobs

**Open. Found by** three simulator seeds on 5226a23d (`DRAINS_ON_A_FULL_DISK`). No fix was tried.

- 91007855: two of three replicas are behind the leader's log, with no byte free. They cannot store the jobs that they lack, and those cannot finish without one of them.
- 74181901: one replica is in that state. Another has spent all its ballast, and its four log files are pinned by checkpoints that find no room. Where that ballast went was not traced.
- 91037846: an emptied node has no room to open its replicas, and the control group and two shards wait for its answer. The simulator excuses those. The third shard has a leader, but its jobs wait for a concurrency limit, presumably one that a waiting shard keeps. That was read from the last state alone.

**Test.** `OutOfRoomTest.aShardDrainsThoughItNeedsAFullReplicaThatIsBehind`, expected to fail, shows a shard that needs a full replica which is behind. The other two states have no test.

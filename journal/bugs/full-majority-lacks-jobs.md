# A shard waits when its majority needs a full replica that lacks jobs

**Open. Found by** three simulator seeds on 5226a23d (`DRAINS_ON_A_FULL_DISK`). Each was traced on that commit, and passes on 84eb874e, where it takes another path.

- 91007855: one replica was rolled back and another had been paused. Neither had room for the jobs that it lacked, and those could not finish without one of them.
- 91037846: an emptied node had no room to open its replicas, and two shards [waited for it](full-node-cannot-start-anew.md).
- In both, the simulator excuses those shards. It failed for another, whose jobs were all paused or under a concurrency limit. Such jobs stop while shards with half of the hashes have no majority. The check excuses just that since seed 5008222 met it at 89e891f8. That seed passes without ed751910, and we did not find whether it only takes another path then.
- 74181901 was the model's fault. It put back an old copy that was 332,639 bytes larger than the disk had since become, so the ballast freed nothing. The disk now holds what is put back, and with that change alone the seed passes on 5226a23d.

**Tried.** Letting a catch-up take jobs with no regard for room: the test still fails, as the jobs are larger than the ballast and the log together.
A replica could vote for jobs whose payloads it lacks, but it would then pass for a copy in elections, moves and refills. That would turn a wait into a way to lose jobs, and was not built.

**Not seen again.** A full follower that its shard needs takes the jobs in flight, so its log could fill. No seed of 1,500 with full disks did that on 84eb874e, and 74181901, which looked like it, was not that.

**Test.** `OutOfRoomTest.aShardDrainsThoughItNeedsAFullReplicaThatIsBehind`, expected to fail.

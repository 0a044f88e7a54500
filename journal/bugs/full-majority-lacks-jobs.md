# A shard waits when its majority needs a full replica that lacks jobs

**Open. Found by** three simulator seeds on 5226a23d (`DRAINS_ON_A_FULL_DISK`). Each was traced on that commit, and passes on 84eb874e, where it takes another path.

- 91007855: one replica was rolled back and another had been paused. Neither had room for the jobs that it lacked, and those could not finish without one of them.
- 91037846: an emptied node had no room to open its replicas, and two shards [waited for it](full-node-cannot-start-anew.md).
- In both, the simulator excuses those shards. It failed for another, whose jobs were all paused or under a concurrency limit. Such jobs stop while shards with half of the hashes have no majority. The check excuses just that since seed 5008222 met it at 89e891f8. That seed passes without ed751910, and we did not find whether it only takes another path then.
- 74181901 was the model's fault. It put back an old copy that was 332,639 bytes larger than the disk had since become, so the ballast freed nothing. The disk now holds what is put back, and with that change alone the seed passes on 5226a23d.

**Tried.** Letting a catch-up take jobs with no regard for room: the test still fails, as the jobs are larger than the ballast and the log together.
A replica could vote for jobs whose payloads it lacks, but it would then pass for a copy in elections, moves and refills. That would turn a wait into a way to lose jobs.
A prototype sent the full replica placeholders in place of jobs. It went from 500 to 746 of the 1,500, and the shard still stood. Each job takes room without its payload too, so that only moves the line, and it was not kept.

**Not built.** Refusing jobs as soon as any one replica is full would prevent it, except for an emptied disk. But one bad disk would then stop a healthy majority's enqueues, which `DiskSpaceTest.aFullFollowerKeepsRoomToDrainWhileOthersTakeNewJobs` forbids.

**Test.** `OutOfRoomTest.aShardDrainsThoughItNeedsAFullReplicaThatIsBehind` is expected to fail (K44).

## The jobs in flight (K46), fixed

A full follower that its shard needs takes them, whatever its room. That stalled 7 of 9 simulated runs, in which a burst came just as the other follower crashed.

**Wrong guess.** It was taken for the bug above. A trace showed that the follower had room for the 13 jobs in flight, and was given three such rounds.

**Cause.** A full follower stands in after 300 ms. The leader went on admitting jobs on the room of the crashed one for up to 900 ms, and for ever on that of one which answered but got no entries.

**Fix.** A follower's room does not count while it is that late and a full one is ahead of it.

**Cost.** With one follower full and the other over 220 ms behind it, enqueues wait for the slow one.

**Tests.** `OutOfRoomTest.itDoesIfThatReplicaOnlyHadToTakeTheJobsInFlight` and `alsoIfTheThirdAnswersButGetsNoEntries`. Both failed before.

# Damage in the only log undid every later completion

**Found by** an independent, model-run test of storage: 2,000 completed jobs ran again, and 10 cancelled ones came back.

**Cause.** The replica went on from the hole, with each job as it stood then. Salvage could only add jobs to that.

**Fix.** An only copy no longer goes on from a hole. It is set aside whole and salvaged into an empty shard, as for a damaged index, which already honours every finish and status that can be read. Whole entries inside a damaged batch now count too.

Sending the later finishes to the cut replica looked cheaper. But it reuses the numbers after the hole, so a finish could hit another job, and its index may hold statuses that name payloads from beyond the hole.

A second incident showed two more faults. The emptied replica forgot its term, so its second accepted loss could look like none, and free the old files. And old entries in a kept segment were taken for new jobs with the same numbers.
The node now recalls the term from the old log, and the shard [starts at new numbers](salvage-reruns-completed-jobs.md).

**Cost.** The salvage copies the node's whole backlog, and takes no requests meanwhile. Each of the node's shards needs `accept-risk`.

**Test.** `DamagedLogTest.whatHappenedToJobsAfterTheDamageStands`.

## With several copies (K109)

Where most of several copies were lost, the shard went on from the best copy, and finishes that only other disks recorded were undone.

**Tried first.** Setting each cut replica aside whole, as an only copy is, passed one of the two tests. But any wide damage to one log would cost that node a whole catch-up, and it did not help a survivor that is behind.

**Fix.** The first leader after a loss asks for the finishes before it serves, and before any salvage may start (`LostFinishes`). It sends the numbers of its own jobs, so nothing new is stored. The messages are advisory, and so work at format 5.

A wrong removal would lose a job, so each doubt has a rule.

| Doubt | Rule |
|---|---|
| A producer has been told `duplicate` since the loss | It asks only if no entry has changed the store since |
| The old log is a deposed leader's | Only the logs that end in the latest term count, and not if the survivor's ends later. An acceptance would have chosen such a log, had it been whole |
| A hole hides that earlier entries were replaced | Only the entries behind the last hole count |
| A later leader reused the numbers of the survivor's tail | Unless both logs end in one term, it asks only about jobs that were committed before the loss |
| A redrive or a move finishes a record whose job lives on | One entry has both, and the salvage brings the new one. An index counts only beside a whole log that it is not ahead of |
| A replaced payload is finished too, and so are a split's strays | Only whole jobs go, and only within both ranges |
| An earlier salvage has deleted some of the files | The survivor's history must be that of just before this loss |

**Not taken.** Making dead letters of them needs fewer rules, but `dead redrive --salvaged` would run jobs that are known to have finished. Having the salvage send its finishes comes too late, as workers get the jobs at once.

**Cost.** After `accept-risk` a shard serves only once the old logs have been read, or 2 s later if one of its nodes is down. If a redriven job's new record is damaged in every old copy, its earlier one no longer stands in for it.

**On real processes,** with one node behind and the other two logs damaged, 0.3.0 ran all 100 completed jobs again. With the fix none ran again, and the 100 unfinished ones all ran.

**What stays.** A finish on a disk that is away [cannot be known](salvage-lacks-every-finish.md). Nor is one used that the rules leave out.

**Tests.** `SalvageTest.withEveryLogDamagedWhatHappenedAfterTheDamageStands`, `LostDisksTest.aFinishThatOnlySetAsideFilesRecordStands` and `LostFinishesTest`, of whose five cases four failed before.
`SalvageTest.theFilesOfTwoDamagedReplicasAreKeptAndBringBackEveryJobOnce` had expected a cancelled job to come back. It now expects only the later job with that ID.

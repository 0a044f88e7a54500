# Damage in the only log undid every later completion

**Found by** an independent, model-run test of storage: 2,000 completed jobs ran again, and 10 cancelled ones came back.

**Cause.** The replica went on from the hole, with each job as it stood then. Salvage could only add jobs to that.

**Fix.** An only copy no longer goes on from a hole. It is set aside whole and salvaged into an empty shard, as for a damaged index, which already honours every finish and status that can be read. Whole entries inside a damaged batch now count too.

Sending the later finishes to the cut replica looked cheaper. But it reuses the numbers after the hole, so a finish could hit another job, and its index may hold statuses that name payloads from beyond the hole.

A second incident showed two more faults. The emptied replica forgot its term, so its second accepted loss could look like none, and free the old files. And old entries in a kept segment were taken for new jobs with the same numbers.
The node now recalls the term from the old log, and the shard [starts at new numbers](salvage-reruns-completed-jobs.md).

**Cost.** The salvage copies the node's whole backlog, and takes no requests meanwhile. Each of the node's shards needs `accept-risk`.

**Still open** where most of several copies are lost. The shard then goes on from the best copy, and finishes that only other disks record are undone.

| Where the finish is | What was tried |
|---|---|
| On a disk that is away | No fix is possible. The survivor's disk is the same whether the job finished or not, and an unfinished job must run |
| Behind the damage in every log | Setting each cut replica aside whole, as an only copy is, was built, and passed the test below. But a salvage with a hole [proves nothing for the next](second-disk-reruns-salvaged-jobs.md), so a job that was completed between two of them ran again. Any wide damage to one log would also cost that node a whole catch-up. It was not kept |
| In set-aside files, with a survivor that is behind | That did not help. A salvage would have to send its finishes, which was not built |

Sending finishes could lose jobs. A split, a redrive and a repair each finish a record whose job lives on in another, which may be the damaged one. A producer may also have been told `duplicate` for the job since the loss.
So it is safe only for finishes in whole entries, and only if the shard answers nobody until every salvager has sent them. That misses the finishes that only an index records.

**Tests.** `DamagedLogTest.whatHappenedToJobsAfterTheDamageStands`; for the open part `SalvageTest.withEveryLogDamagedWhatHappenedAfterTheDamageStands` and `LostDisksTest.aFinishThatOnlySetAsideFilesRecordStands`, which are expected to fail.

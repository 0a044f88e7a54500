# Damage in the only log undid every later completion

**Found by** an independent, model-run test of storage: 2,000 completed jobs ran again, and 10 cancelled ones came back.

**Cause.** The replica went on from the hole, with each job as it stood then. Salvage could only add jobs to that.

**Fix.** An only copy no longer goes on from a hole. It is set aside whole and salvaged into an empty shard, as for a damaged index, which already honours every finish and status that can be read. Whole entries inside a damaged batch now count too.

Sending the later finishes to the cut replica looked cheaper. But it reuses the numbers after the hole, so a finish could hit another job, and its index may hold statuses that name payloads from beyond the hole.

A second incident showed two more faults. The emptied replica forgot its term, so its second accepted loss could look like none, and free the old files. And old entries in a kept segment were taken for new jobs with the same numbers.
The node now recalls the term from the old log, and the shard [starts at new numbers](bug-salvage-reruns-completed-jobs.md).

**Cost.** The salvage copies the node's whole backlog, and takes no requests meanwhile. Each of the node's shards needs `accept-risk`.

**Still open** where most of several copies are lost. The shard then goes on from the best copy, and finishes that only set-aside files record are undone. A salvage could send them for the numbers that the survivor
[is known to share](bug-salvage-reruns-completed-jobs.md), but the survivor hands those jobs out first. Holding them would need to know that a salvage is coming. That was thought through, and not built.

**Tests.** `DamagedLogTest.whatHappenedToJobsAfterTheDamageStands`; for the open part `SalvageTest.withEveryLogDamagedWhatHappenedAfterTheDamageStands`, which is expected to fail.

# After `accept-risk` on damaged logs, edited jobs had other jobs' records

**Found by** a tester's random histories with damaged logs, on real processes.

**How it showed.** With one node of three stopped, spilled jobs were edited. The other two logs were then damaged before those edits. After `accept-risk`, 19 of 60 jobs that a worker got had the IDs and payloads of jobs saved later in another queue. Look-ups of edited jobs could also hang.

**Cause.** A checkpoint stands before the oldest hot job, but stores the newest statuses of cold jobs. `LogFirst` makes sure that the log has those entries, and damage can take them away again. The index then named a payload by a number that the shard gave out anew.

**Fix.** `Provenance` already sets aside a store that is [ahead of its log](survivor-ahead-of-its-log.md) when a loss is accepted. A start now marks a store so if a spill has a status from beyond the log's end, and a job whose newest payload is not spilled. If a leader refills the log, the mark goes.

**Rejected.**

| Way | Against it |
|---|---|
| Skip the numbers that the index names | The next leader's index may name higher ones. And a payload that is absent counts as just replaced, so look-ups would retry for ever |
| Set aside every store with any status beyond its log | One retry would turn a whole backlog into dead letters |

**Cost.** Such a shard goes on from an older copy, or empty. The edits, and the jobs that the older copy lacks, come back as salvaged dead letters. A start with a log that was cut reads the statuses of the spills that changed behind the cut.

**Not examined.** A store with no such edit still goes on from a cut log, though its index may have later finishes, statuses, results and SQS calls, and so differ from its peers'.

**Test.** Both cases of `CutLogTest.anEditedJobTakesNoLaterJobsRecord` failed before. The other two tests there show that no more is set aside. The tester's case gave 0 of 60 afterwards.

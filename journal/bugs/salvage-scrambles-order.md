# A salvage scrambled an order key, and dropped results

**Closed** by [salvaging one copy like three](../one-copy-like-three.md). The order is still kept. The loss of results is now a limit, of which `accept-risk` warns. Their count went with that change, so `finished_dropped` said 0, and the reproduction was loosened to match. `KeptCount` is back, and the leader that opens an empty shard adds what its old files had (`theRecordsOfTheLostIndexAndOfTheLogCountAsDropped`). The rest of this page is from before that.

**Found by** an independent, model-run test of recovery with one copy.

**How it showed.** After a lost index, 20 jobs of one key and two types ran grouped by type. A kept result was gone.

**Cause.** Spill files are grouped by type, and jobs join their lines as they arrive. Nothing read the records of finished jobs.

**Fix.** When a salvage meets its first ordered job, it lists the remaining files, and from then on sends such jobs in the order of their old numbers (`InOrder`). Files are still deleted as they are read, which sending all ordered jobs first would have prevented. An only copy also sends the finished records in its old log and index, from the newest back to any damage (`OldEnds`).

**Cost.** A salvage with order keys reads its files up to three times.

**Tests.** In `SalvagedStateTest`: `aKeysJobsOfSeveralTypesKeepTheirOrder` and `theRecordOfAFinishedJobStays`.

**Lost records were not counted.** Their number was only in the index. Each write of a table now also renames an empty file outside it (`KeptCount`), and a salvage adds to `finished_dropped` what it did not meet.
Logging the number instead was turned down: other shards' entries can push an idle shard's out of the log. The file is not synced, so after a power cut the count can be that of an earlier write. `oneThatIsLostWithTheIndexCountsAsDropped` shows it.

**What no salvage can mend.** With one copy, the records that had left the log are gone if none of the index can be read. Kept segments have some, but with gaps, so one could pass for the latest of its ID. `soItDoesIfNoneOfTheIndexCanBeRead` is expected to fail.

# A salvage scrambled an order key, and dropped results

**Found by** an independent, model-run test of recovery with one copy.

**How it showed.** After a lost index, 20 jobs of one key and two types ran grouped by type. A kept result was gone.

**Cause.** Spill files are grouped by type, and jobs join their lines as they arrive. Nothing read the records of finished jobs.

**Fix.** When a salvage meets its first ordered job, it lists the remaining files, and from then on sends such jobs in the order of their old numbers (`InOrder`). Files are still deleted as they are read, which sending all ordered jobs first would have prevented. An only copy also sends the finished records in its old log and index, from the newest back to any damage (`OldEnds`).

**Cost.** A salvage with order keys reads its files up to three times.

**Tests.** In `SalvagedStateTest`: `aKeysJobsOfSeveralTypesKeepTheirOrder` and `theRecordOfAFinishedJobStays`.

**Still open.** If none of the index can be read, the records that had left the log are gone, and so is their number, so `finished_dropped` does not count them. Kept segments have some, but with gaps, so one could pass for the latest of its ID. `soItDoesIfNoneOfTheIndexCanBeRead` is expected to fail.

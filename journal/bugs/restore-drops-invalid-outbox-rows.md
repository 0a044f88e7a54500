# After a restore, an invalid row is deleted as if it were saved

**Open. Found by** an independent, model-run test of this release's fixes, on real processes.

**How it shows.** A shard refuses 10 rows as invalid (`run_again` for an ID of another type). The relay dies before it has moved them. The cluster is backed up and restored, and a relay goes to the new one. The rows are deleted, make no job and are in neither table. Three runs of three. Without the restore all 10 are set aside.

**Cause.** A receipt's verdict is `Remembered.After.DELETION`. A backup does not keep `After`, so it returns as `UNKNOWN`, which `RowReceipts.recognise` answers with `SAVED`.

**0.5.0.** Not run. It has no receipts.

**Test.** None yet, and no fix was tried.

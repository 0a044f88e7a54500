# A lost disk that turned up replaced new dead letters with old ones

**Found by** an independent, model-run test of salvage.

**How it showed.** 20 jobs died, were redriven and died again on two disks that were then lost. After `accept-risk` they ran and died anew. When one disk turned up, all 20 letters had the old error and time of death, and `keep_dead_ms` deleted them. If the lost history had edited them, only the edits were left.

**Cause.** The fix for [found-disk-buries-waiting-job](found-disk-buries-waiting-job.md) spared only an unfinished job. A dead letter, or a remembered ID, was still superseded as an earlier stage. Three places each had their own test of what a late salvage may change.

**Fix.** `Merger.stands` owns the rule: a salvage into a shard that serves changes none of its records, but for salvaged letters. A letter that died in the same millisecond still gives way, as the records of an edited letter arrive one by one.

**Cost.** The shard keeps its own letter even if the old disk's died later. The letter of a later edit is added as a salvaged one, and does not age out.

**Tests.** `LateSalvageTest.anOldLetterReplacesNoNewOne` failed before, with and without an edit. On real nodes all 60 new letters now stay.

# A moment of failed reads made a salvage give up an intact index

**Found by** an independent, model-run test of recovery, with one copy. About 10 ms of failed reads were enough. The salvage went on without the old index, and then deleted it. After 3 s of them, snoozed jobs ran early.

**Cause.** The eight tries of a read had no pause between them, and every reader of the old index took any failure for damage.

**Fix.** Only damage is passed over. `PatientReads` tries a failed read for 30 s. It then counts as damage only if `Sectors` finds a bad block in that file on a disk that otherwise works. Any other failure stops the node, which keeps the index.

The new test showed that RocksDB can also open without a log that it fails to read, and say nothing. So the index is opened until two openings agree, with its logs read through in between.

Stopping at every failure would be simpler, but a bad sector is the likeliest reason why the index was set aside, and the node could then never finish.

**Cost.** Each read that meets a new bad sector holds the salvage up for 30 s. A file of the old index that is unreadable as a whole keeps the node down until the operator deletes it, as the message says.

**Tests.** `FailingReadsTest.aReadOfTheOldIndexThatFailsNeitherRevivesAJobNorEndsItsWait`, `PatientReadsTest` and `RocksIndexTest.anOldIndexWaitsForAFileThatCannotBeReadForAWhile`.

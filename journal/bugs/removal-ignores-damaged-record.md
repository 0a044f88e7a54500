# A removal did not wait for a damaged record

**Found by** an independent, model-run test of damage.

**How it showed.** One bit of a spilled job was flipped at its shard's leader, with two intact copies elsewhere. A deletion then freed the letter's ID despite `remember_ms`. A purge left no record, and left the ID held by an older letter, so a new job never ran.

**Cause.** A read leaves damaged records out, and removals went on without them, as they must where no peer can mend one.

**Fix.** A purge, a deletion and a cancel send their caller round again until the record is mended, unless it is the only copy.

**Test.** `RemovedRecordTest`.

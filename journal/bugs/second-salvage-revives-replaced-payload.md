# A second salvage made a dead letter of a replaced payload

**Found by** an independent, model-run test of salvage.

**How it showed.** 20 edited jobs had died. After the second loss of the index there were 20 `displaced` letters with their first payloads.

**Cause.** A salvage can make an edit its job's own record, with an owner but no version. `Kin.isRecordOf` read an arrival's owner only if it had a version.

**Fix.** Such a record is matched by its owner, and also by its own time, which later edits name.

**Test.** `SalvagedPayloadTest.anEditThatASalvageMadeAJobsOwnRecordStillNamesItsOwner`.

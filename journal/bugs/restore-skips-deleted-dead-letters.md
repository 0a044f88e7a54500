# A restore left out deleted dead letters whose IDs were remembered

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A restore was cut short, the operator emptied the cluster, and restored again. Under `remember_ms`, none of 15 dead letters came back.

**Cause.** A deleted dead letter leaves a record that remembers its ID. The restore took that for the job, as it does the record of a completion.

**Fix.** A restored dead letter replaces the record that runs out just when its own hold on the ID would. A salvage still leaves it deleted. If `remember_ms` has changed since the deletion, the two do not match, and the dead letter stays out. From cluster format 5 [the stand-in says why it is there](../payload-identity.md).

**Test.** `MergeTest.aDeletedDeadLetterReturnsByARestoreThoughItsIdIsRemembered`.

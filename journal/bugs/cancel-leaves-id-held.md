# A cancel left an ID held by a dead letter

**Found by** an independent, model-run test of IDs.

**How it showed.** Under `remember_ms`, the enqueue after a cancel was answered `duplicate`, and never ran. The other way round, deleting a dead letter freed its ID early.

**Cause.** A dead letter holds its ID by itself, and a cancel removed only stand-ins.

**Fix.** The cancel leaves a stand-in that says that the ID is free, for as long as the dead letter would hold it. Backups and salvage carry that like any other. Deleting a dead letter leaves an ordinary one. `IdHolders` has these rules.

**Cost.** Deleting dead letters that still hold their IDs reads their records. An older leader takes the new stand-in as holding the ID, just as it did the dead letter. If `remember_ms` is raised after the cancel, the dead letter holds the ID again once the stand-in has gone.

**Test.** `HeldIdTest`.
The mark that a cancel leaves is new to the store, so it is written only from cluster format 4.

# A merge undid a pause

**Found by** reading, in an independent, model-run test of the operator's tools.

**Cause.** Every merge wrote the backup's policies again, also one that only finished a restore.

**Fix.** A merge that goes on from a recorded place leaves limits and policies alone. Any other keeps the pause of each policy that it replaces.

**Test.** `BackupTest.aMergeUndoesNoPauseNorWhatWasSetSinceTheRestoreThatItFinishes`.

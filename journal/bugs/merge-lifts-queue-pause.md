# A merge lifted a queue's pause for one of its types

**Found by** an independent, model-run test of the operator's tools.

**Cause.** The backup had `paused: false` for the type. [A merge kept](merge-undoes-pause.md) only a pause that was stored under the same name, and not one that the type inherited.

**Fix.** A type that inherits a pause goes on inheriting it, so it resumes with its queue.

**Test.** `BackupTest.aMergeLiftsNoPauseThatATypeInherits`.

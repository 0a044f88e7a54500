# A purge of 10,000 running limited jobs ran a node out of heap

**Found by** an independent, model-run attempt to break [the fix for kept slots](many-cancels-hold-slots.md), which caused it. One node of 512 MB died within 4 s.

**Cause.** A queue's kept slots are logged as one list. Once that filled an entry by itself, each removed job and each report logged it whole.

**Fix.** A list counts for a quarter of an entry at most, so the changes of one batch share one copy.

**What is left.** Each change still copies the list in memory. With 40,000 such jobs that [still stalls a node](kept-slots-outgrow-entry.md).

**Test.** `MassPurgeTest`.

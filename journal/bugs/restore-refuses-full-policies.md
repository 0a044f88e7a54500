# A backup whose policies were at their limit could not be restored

**Found by** an independent, model-run test of the fixes for replaced jobs, remembered IDs and restores. A restore over a slow link stopped with `too_many_policies`.

**Cause.** After five seconds a restore saves its place as one more policy, for which the backup's own had left no room. The [limit on their memory](policies-fill-the-heap.md) had the same effect, and a restore is exempt from it.

**Fix.** The places of restores have 64 KiB of their own, enough for some hundreds. An exemption would have let the map outgrow its frame, and a margin above the shared limit would be used up by a backup that was itself taken during a restore.

**Test.** `RequestsTest.aRestoreKeepsItsPlaceWhenThePoliciesAreFull`.

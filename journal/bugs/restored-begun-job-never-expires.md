# After a restore, a begun job's newer payload did not expire

**Found by** an independent, model-run test of expiry.

**Cause.** A [begun job](started-job-expires.md) has a mark in place of the time from which its expiry counts. A restore clamped that to a far time, which a newer payload then kept.

**Fix.** A restore keeps the mark as it is.

**Test.** `MergeTest.aRestoreKeepsTheMarkOfABegunJobAsItIs`.

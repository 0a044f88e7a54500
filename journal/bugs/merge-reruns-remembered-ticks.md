# A merge ran a schedule's ticks a second time

**Found by** an independent, model-run test of the plan for a disaster.

**How it showed.** An old cluster came back and made its missed ticks. Merging its backup ran 21 of 52 ticks again, though the new cluster had completed and remembered them.

**Cause.** A job is known by when it was enqueued, and each cluster stamps a tick with its own time.

**Fix.** `Kin` takes two unedited jobs of one type for the same if their ID is that of a tick of one of the cluster's schedules. A dead or deleted tick still lets the other copy in.

**Test.** `BackupTest.aTickThatTwoClustersMadeIsOneJob`.

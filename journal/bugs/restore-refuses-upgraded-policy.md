# The backup of an upgraded cluster could not be restored

**Found by** an independent, model-run test of upgrades.

**How it showed.** The backup had a policy for `search.*`, which an earlier release took. The dry run passed, and the restore stopped before the first job.

**Cause.** A restore set policies as a user does, and such names are now refused as mistaken patterns.

**Fix.** A restored policy says that it is one, and keeps its name, which a type may really have. The dry run checks the settings too.

**Test.** `BackupTest.aPolicyThatAnEarlierVersionTookUnderAPatternIsRestored`.

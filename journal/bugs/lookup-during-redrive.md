# A look-up missed a job that was being redriven

**Found by** an independent, model-run test of look-ups.

**How it showed.** 40 of 60 jobs were answered 404 between `dead` and `waiting`.

**Cause.** A look-up saw the decided end of the dead letter, but not the job that the same entry adds. Each kind of request merged applied and unapplied records in its own way.

**Fix.** All now take them from `Proposals.withId`.

**Test.** `HeldIdTest.aJobIsFoundWhileItIsRedriven`.

# One damaged job stopped every job of its type

**Found by** an independent, model-run test of storage: 9,835 of 9,999 intact jobs were never offered.

**Cause.** A job that failed to load went back to the head of its lane, and each pull chose it again.

**Fix.** The relay passes over jobs that are known to be damaged (`Withheld`), and looks again whenever one is mended.

**Tests.** `DamagedJobTest.theRestOfItsTypeRuns`; `FailingReadsTest.jobsThatCouldNotBeReadForAWhileRunAfterwards`.

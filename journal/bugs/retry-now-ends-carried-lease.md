# After a salvage or a restore, `retry-now` started jobs that still ran

**Found by** an independent, model-run test of salvage.

**How it showed.** A worker held 20 jobs that had never failed. After a salvage, `retry-now` gave them all to a second worker.

**Cause.** `JobViews.imported` made a lease into a wait with an attempt, which is what a backoff looks like.

**Fix.** The wait is stored as a snooze, which `retry-now` leaves alone and 0.3.0 can read. The reference model allowed either answer, and now allows only this one.

**Test.** `SalvagedStateTest.theWaitForALeaseIsNoBackoff`.

# After a salvage, a FIFO delay that had been raised could not be lowered

**Found by** an independent, model-run test of salvage.

**How it showed.** A delay went from 600 s to 900 s, and after a salvage to 0. The message did not come.

**Cause.** `JobViews.imported` gave a hold to any unstarted job that was due later than its record says. A new delay leaves held jobs alone.

**Fix.** A delayed SQS message gets no hold from its due time alone.

**Test.** `SalvagedStateTest.aRaisedDelayIsNoHoldAndSoCanBeLowered`.

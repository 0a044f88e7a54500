# A restore or a salvage delayed a visible FIFO message again

**Found by** a lead from an independent, model-run test of salvage, and then shown by a test.

**Cause.** Lowering a FIFO queue's delay makes a message due before its record says. `JobViews.imported` took that for the place of a replaced payload, and went back to the record's time.

**Fix.** A delayed SQS message keeps the due time that it comes with.

**Test.** `SalvagedStateTest.aMessageWhoseDelayWasLoweredStaysVisible`.

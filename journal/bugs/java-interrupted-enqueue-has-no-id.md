# An interrupted Java enqueue did not name its job

Found by an independent, model-run test of the Java client: `jobId()` was null, so the repeat made a second job.

The I/O thread generates IDs, and the waiting thread never learned this one. Waiting for that thread would ignore the interrupt for as long as it is stalled. So whichever of the two needs the ID first chooses it (`JobId`).

`ClientTest.anInterruptedEnqueueNamesTheJobThatItGoesOnToSave` shows it.

# A purge left an ID held by an older dead letter

**Found by** an independent, model-run test of the fixes for replaced jobs, remembered IDs and restores. Under `remember_ms` a job died, `run_again` saved another with its ID, and a purge removed that. The next enqueue was `duplicate` and never ran.

**Cause.** Only a cancel by ID went through `IdHolders.cancel`. A purge knew no IDs, and just finished its jobs.

**Fix.** Where any type of the queue has `remember_ms`, a purge reads its jobs' IDs and cancels them in the same way. After the reads it checks the selection again, and that no resend has overtaken it.

**Cost.** In those queues a purge reads each job's record. That was not measured. A job whose record cannot be read is removed as before.

**Test.** `HeldIdTest.aPurgeFreesAnIdThatADeadLetterHeld`.

# A shared concurrency was exceeded just after a split

Fixed. **Found by** the simulator's `CONCURRENCY_WITHIN_LIMIT`, at seed 2184, once that seed had its earlier scripts back.

**How it shows.** Four jobs ran under a shared limit of three, 20 ms after a split had taken two of them from their dispatcher.

**Cause.** A lease that leaves its dispatcher goes on counting there until the issuer has counted again. That count lives in the lease's type. With no lease left the type looked idle, a listing pushed it out to make room, and its slots went with it.

**Fix.** A type that counts any lease against a concurrency is not forgotten.

**Test.** `CrowdingTest.aTypeThatIsPushedOutDoesNotFreeTheSharedSlotOfALeaseThatHasLeft`.

# A Java bulk operation with a rate never ended if its client was closed

**Found by** an independent, model-run test of the clients, on real processes.

**How it showed.** One thread ran a redrive with a rate, and another closed the client. `run()` neither returned nor threw.

**Cause.** The rest between steps was a task of the event loop, which drops those when it shuts down.

**Fix.** `Engine` keeps its delayed tasks, and runs them when the core closes. The next step then fails as `closed`.

**Test.** `JavaCallsEndTest.closingEndsABulkOperationThatRestsBetweenSteps`.

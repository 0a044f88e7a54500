# A Node.js handler that blocked past `max_run_ms` completed its job

**Found by** following a lead from an independent, model-run test. The manual says that the attempt fails, as it does in Java and Python.

**Cause.** Only a timer ended the run, and a handler that blocks returns before the timer can fire.

**Fix.** The run looks at the clock when its handler returns. The worker also lets a handler that has returned end its run before it calls the next, which could block and so make it late.

**Test.** `ConformanceRuntimesTest.aNodeHandlerThatBlocksPastItsLongestRunFailsOnlyItsOwnJob` failed before in both forms.

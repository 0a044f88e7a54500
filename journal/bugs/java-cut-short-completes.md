# A Java handler that answered an interrupt by returning completed its job

**Found by** an independent, model-run test of the clients. With Java's usual `catch (InterruptedException e) { Thread.currentThread().interrupt(); }`, one SIGTERM or `max_run_ms` recorded every running job as complete, half done.

**Cause.** `Runs` looked at why a run was cut only if something was thrown. That was [a decision](../handlers.md), on the wrong guess that a handler which returns has finished.

**Fix.** The reason for the cut always decides: a shutdown releases the job, and an overrun fails it. The late completion of a stuck handler, which was a mechanism of its own, is gone.
When the application shuts down its own executor, a handler that throws, or leaves the interrupt flag set, releases its job too. One that swallows that interrupt cannot be told from one that finished.

**Cost.** A job that really finishes just after its interrupt runs again.

**Tests.** In `HandlersTest`: `aShutdownGivesBackEveryJobThatItCutsShort`, `soDoesTheShutdownOfItsExecutor`, `aHandlerThatReturnsWhenItOverrunsFailsItsJob` and `aStuckHandlerFailsItsJobAndGivesUpItsSlot`.
The last one used to require the late completion, and now forbids it.

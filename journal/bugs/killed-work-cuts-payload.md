# A killed `work` left its command a cut payload that looked whole

**Found by** following a lead from an independent, model-run test of the clients, on real processes.

**How it showed.** A command killed its worker and then read its input, which ended short of the payload's 1 MiB with no error.

**Cause.** A thread wrote the payload while the command read it, and the worker's death closed the pipe as the payload's end would.

**Fix.** The pipe is made large enough, and filled before the command starts. Where the system refuses that size, the input is a temporary file, unlinked at the start.

**Test.** `CommandProcessesTest.aProcessThatOutlivesAKilledWorkerReadsTheWholePayload`.

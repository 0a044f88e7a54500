# Closing the terminal of `work` failed its running jobs

**Found by** following a lead from an independent, model-run test of the clients, on real processes.

**How it showed.** After SIGHUP to the process group, 8 of 8 running jobs with no retries were dead letters. After SIGTERM to the group, or SIGHUP to `work` alone, none was.

**Cause.** A command that dies of the signal which also stops the worker gives its job back. That knew only SIGINT and SIGTERM.

**Fix.** SIGHUP counts too. It costs nothing.

**Test.** `EverydayUseTest.aSignalThatEndsTheWorkerAndItsCommandCostsNoAttempt`.

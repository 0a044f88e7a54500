# `work --json` failed good jobs once it could not write its report

**Found by** an independent, model-run test of the clients. The reader of the output went away. Every command exited 0, yet 9 of 10 jobs became dead letters, and `work` exited 0.

**Cause.** The report was printed inside the handler, so its error passed for the job's.

**Fix.** The exit code alone decides the job's fate. A failed write stops the worker with exit code 1. It costs nothing.

**Test.** `EverydayUseTest.aReportThatCannotBeWrittenStopsTheWorkerAndFailsNoJob`.

# A Python `JobFailure` from a child process broke the handler's pool

**Found by** an independent, model-run test of the clients, with no fault.

**How it showed.** A handler ran its work in a process pool, where one job raised `JobFailure.permanent`. With `ProcessPoolExecutor`, all 20 good jobs after it became dead letters. With `multiprocessing.Pool`, the worker hung and kept renewing its leases.

**Cause.** Python rebuilds a pickled exception from the arguments that it gave to `Exception`. `JobFailure` gave its text, but is built from an outcome, so the pool's own thread failed as it read the result.

**Fix.** `JobFailure` says how it is pickled. The client's other errors already came through.

**Test.** `PythonErrorsTest.eachComesWholeFromAChildProcess`, which failed before. With either pool, the bad job alone now dies, with its own error.

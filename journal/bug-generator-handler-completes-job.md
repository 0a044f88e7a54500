# A handler that was a generator completed its job without running

**Found by** a model-run reading of the Python client. Node.js had it too.

**Cause.** Calling a generator function runs none of its body, and the return passed for success.

**Fix.** Such a result fails the attempt, with an error that says why, as an `async` handler does in Python. It costs nothing.

**Test.** `ConformanceTest.aGeneratorThatNeverRanDoesNotCompleteItsJob`.

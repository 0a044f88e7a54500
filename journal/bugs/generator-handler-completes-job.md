# A handler that was a generator completed its job without running

**Found by** a model-run reading of the Python client, and shown in it and in Node.js by an independent, model-run test of the clients.

**Cause.** Calling a generator function runs none of its body, and the return passed for success.

**Fix.** Such a result fails the attempt, with an error that says why, as an `async` handler does in Python. It costs nothing.

**Test.** `ConformanceRuntimesTest.aGeneratorThatNeverRanDoesNotCompleteItsJob`.

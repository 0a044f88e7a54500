# A closed Python client ran jobs and dropped their outcomes

**Found by** an independent, model-run test of the clients, on real processes.

**How it showed.** `work` was called after the `with` block. Ten jobs ran 28 times in 20 s, and none was completed.

**Cause.** Only sending checked for a closed client, and a worker suppressed that error.

**Fix.** Python and Node.js refuse a worker once closing has begun, and every call once it has ended.

**Test.** `HttpMishapsTest.aClosedClientStartsNoWorkerAndMakesNoCall`.

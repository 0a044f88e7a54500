# With `orderKey: null`, a cancel missed the job that the same options had enqueued

**Found by** an independent, model-run test of the clients, on real processes.

**How it showed.** `lookUp` gave nothing and `cancel` gave false, while the job waited to run.

**Cause.** Null is absent in JSON, but was written into a query as the word. So was a null queue or key, and Python's `queue=None`.

**Fix.** Null and `None` are absent in every call. An empty queue, which a node took for every queue, is refused.

**Test.** `HttpMishapsTest.nullMeansTheSameToACancelAsToAnEnqueue`.

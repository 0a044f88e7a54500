# Behind nginx with a path, a cancel removed another job

**Found by** an independent, model-run test of the clients. `cancel("/report")` removed `report`, and a look-up of `/index.html` missed a waiting job.

**Cause.** Where nginx strips a path, it passes on the rest decoded and normalised, so `/v1/jobs/%2Freport` arrived as `/v1/jobs/report`. The dashboard named jobs, policies and limits in the same way.

**Fix.** Any name in a path may be `-`, with the name in the query. Both clients and the dashboard send all but plain names so.
A node of 0.3.0 refuses that. The clients then use the path, but first try a harmless request that shows whether paths arrive intact, and fail with `unsupported` if not.

**Rejected.** Comparing the reply's ID with the one asked for. It does not catch a false "no such job".

**Test.** `HttpMishapsTest.aProxyThatTidiesPathsTurnsNoIdIntoAnother`.

**Cost.** At a node of 0.3.0, one or two more requests for such an ID. A new dashboard whose call a balancer gives to such a node shows an error for those names.

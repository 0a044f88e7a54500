# A request with a whole URL got 404

**Found by** an independent, model-run test. `GET http://HOST/healthz` got "no such path".

**Cause.** Everything took the target for a path.

**Fix.** The connection splits it into a path and `Host` before anything reads it, so the origin guard checks the host of the target.

**Test.** `HttpServerTest.aWholeUrlGivesThePathAndTheHost`.

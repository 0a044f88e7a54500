# With a short timeout, Node.js and Python workers dropped outcomes

**Fixed. Found by** an independent, model-run test of the HTTP clients, on real nodes.

**How it showed.** Clients had a timeout of 1 s, and their node went silent as the handlers returned. Two other nodes were sound and the leases had 15 s left, yet 40 of 80 jobs ran twice. With no retries they died. Now all 80 complete after one run.

**Cause.** Outcomes had the timeout of calls. Giving up on a silent node takes about 2 s, so their first try was their last.

**Fix.** Outcomes and renewals are tried for at least a minute, which is the default timeout. Nobody waits for them as for a call.

**Cost.** With no node in reach, a worker with a short timeout now takes as long to close as one with the default. An outcome is still dropped after that minute, even if its lease is longer.

**Test.** `HttpMishapsTest.anOutcomeIsSentAgainThoughItsTryOutlastedTheTimeoutOfCalls`.

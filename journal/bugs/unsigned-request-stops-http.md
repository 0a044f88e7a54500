# A caller with no token stopped every enqueue, poll and outcome at a secure node

**Found by** an independent, model-run test of the connectors. Three unsigned SQS requests that trickled their bodies left calls with a token unanswered for 25 s.

**Cause.** An SQS signature covers the body, so it is checked only at the end. Until then the body held [the shared budget](slow-producer-stops-http.md).
Reading found three more ways: the body of a refused request took the overdraft while it was discarded, pages that need no token kept their bodies, and connections that never show a token could take every place.

**Fix.** A connection is a *stranger* until it has shown a valid token. Strangers' bodies have a budget of their own. After two seconds a stranger gives way: its unfinished body gets 503 if that budget has
a line, and its connection is closed if the port is full. Bodies that no route reads are not kept. Checking the form of the signature on the head would not have done, as tokens' names are no secret.

**Cost.** A large SQS request that is the first on its connection may get a 503, which SDKs retry, if it or another takes two seconds to arrive while others wait. The first rule [refused honest bursts](sqs-burst-refused-for-memory.md).

**Tests.** `HttpServerTest.bodiesThatMayHaveNoTokenHoldUpNobody` and `aConnectionThatShowsNoTokenGivesUpItsPlace`.

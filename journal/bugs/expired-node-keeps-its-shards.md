# A node whose certificate had run out kept its shards

**Found by** an independent, model-run test of SQS and the Java client behind proxies, with TLS and tokens. A third of a new client's enqueues failed, at every node. A node that could not read its new tokens file did the same to a new token.

**Cause.** Its open connections to its peers stayed, so nothing moved its leads, while new clients could not connect to it.

**Fix.** Such a node calls itself slow in its heartbeats, and the control group has others lead and dispatch for it, unless every node says so. With an expired certificate it also logs an error, and fails `/readyz`.

Closing its peers' connections was the other way. But certificates are usually issued together, so that would stop a whole cluster whose open connections still work.

**Tests.** `ClientsTurnedAwayTest`, and `TokenFileTest.aFileThatHoldsNullLeavesTheTokensAsTheyWere`.

**Cost.** No format changes, as a heartbeat already had the field. A control leader of 0.5.0 ignores it. The status shows the node as slow, and only its log says why. A node whose tokens file is readable but old cannot know it.

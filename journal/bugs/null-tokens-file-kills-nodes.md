# A tokens file that held `null` stopped every node

**Found by** an independent, model-run test of the connectors.

**Cause.** Jackson reads `null` as no object, and the reload used it.

**Fix.** It is an unreadable file like any other, so the earlier tokens stay. It costs nothing.

**Test.** `TokenFileTest.aFileThatHoldsNullLeavesTheTokensAsTheyWere`.

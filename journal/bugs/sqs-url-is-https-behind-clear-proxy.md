# Through a proxy's clear port, a queue's URL started with https

**Found by** an independent, model-run test of SQS and the Java client behind proxies, with TLS and tokens.

**Cause.** `X-Forwarded-Proto` and `Forwarded` could only turn the scheme to `https`, so the node's own TLS won over a proxy's `http`.

**Fix.** The proxy's word decides either way.

**Test.** `NginxTest.aQueuesUrlAtTheClearPortIsInClear`. **Cost.** None.

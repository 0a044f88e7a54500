# Behind a proxy that ends TLS, a queue's URL started with http

**Found by** an independent, model-run test. `CreateQueue` gave a plain URL for a TLS port.

**Cause.** The scheme was that of the node's own connection.

**Fix.** It is also `https` if `X-Forwarded-Proto` or `Forwarded` says so.

**Test.** `HttpServerTest.theBaseUrlHasTheSchemeThatTheCallerGaveAProxy`.

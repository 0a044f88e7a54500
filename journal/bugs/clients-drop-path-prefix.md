# The HTTP clients dropped the path of an address

**Found by** an independent, model-run test behind a proxy. With `https://host/queue`, requests went to `https://host/v1/...`, where another service or cluster may be.

**Cause.** Both clients used only the scheme, host and port.

**Fix.** Requests and probes go under the path. A wrong one gets a node's 404, which a look-up or a cancel must not take for a missing job, so it is an error.

**Test.** `HttpMishapsTest.anAddressKeepsItsPathAndAWrongOneIsAnError`.

**Cost.** An address with a stray path, such as `/v1`, no longer works.

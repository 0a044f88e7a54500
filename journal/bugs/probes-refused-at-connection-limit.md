# A node with all its connections taken failed its liveness probe

**Cause.** A connection past the limit got 503 before its request was read. Kubernetes restarts a pod after six of those, and its workers then fill the next node.

**Fix.** Such a connection has 2 s to send one request. A probe or a scrape with no body is answered, anything else gets 503, and the connection closes. The listener already bounds how many are open.

A port for probes would also be safe from a crowd of silent connections. It was not built, as it needs another setting and a change in every manifest.

**Test.** `ProbesTest`.

# Behind nginx, `cancel` denied a removal that it had made

**Found by** an independent, model-run test behind a proxy. When a node was killed, 4 to 17 of a Python client's 3,000 cancels gave `False`, though they had removed their jobs.

**Cause.** nginx repeats a `DELETE` at the next node when a connection breaks. The copy got 404, and the client never saw the first try fail.

**Fix.** Both HTTP clients send a cancel as a `POST` with `Tidewater-Method: DELETE`, which a proxy does not repeat. They then see the failure, and answer `Unknown`.
A node of 0.3.0 answers 405, and gets a `DELETE`, so the fault remains until the nodes are upgraded.

**Rejected.** A path of its own: an old node's 404 would look like a missing job. A record of each cancel at the shard: it would be newly stored.

**Tests.** `HttpMishapsTest.aProxyThatRepeatsDeletesDoesNotMakeACancelDenyItsRemoval`, and `aCancelWorksAtANodeThatTakesItOnlyAsADelete` for the old node.

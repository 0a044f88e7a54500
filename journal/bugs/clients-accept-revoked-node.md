# Clients accept a node whose key is revoked

**Open.** **Found by** a model's reading of the design for [rotating secrets](../rotating-secrets.md).

**How it shows.** Nodes refuse a key that is in `revoked.pem`, and clients do not. Whoever has stolen that key, and can take the host's traffic, can pose to clients as that host and collect their tokens. That lasts until the authority is replaced or the certificate expires.

**Cause.** A client is given only the authority's file (`AuthorityFile` in Java), and checks only the signature and the host's name. `NodeTrust`, which knows the list, is the nodes' own.

**Not tried.** Having each client read a `revoked.pem` beside its authority's file.

**Test.** `RevokedNodeTest.itRefusesTheHostWhoseKeyThatIs`, expected to fail. It puts the list in that place, for the Java client and a real node. The test above it passes, with another host's key in the list.

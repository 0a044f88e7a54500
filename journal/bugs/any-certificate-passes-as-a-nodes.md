# Any certificate from the authority passes as a node's

**Open (K35). Found by** reading, and then shown on real nodes.

**How it shows.** A caller has `cluster_secret`, and a certificate that the authority signed for another service, which names no node and no host. It is welcomed as a peer. With no certificate it is refused.

**Cause.** `Security.admitPeer` asks only whether a trusted certificate was shown, and there is no revocation list. No fix was tried.

**Test.** `SecureClusterTest.aCertificateThatTheAuthorityGaveAnotherServiceWillNotDo` is expected to fail.

# Any certificate from the authority passed as a node's

**Fixed (K35). Found by** reading, and then shown on real nodes.

**How it shows.** A caller has `cluster_secret`, and a certificate that the authority signed for another service, which names no node and no host. It is welcomed as a peer. With no certificate it is refused.

**Cause.** `Security.admitPeer` asked only whether a trusted certificate was shown, and there was no revocation list.

**Fix.** `NodeTrust` goes by the subject and by `revoked.pem`, at both ends. [Rotating secrets](../rotating-secrets.md) has the choices.

**Test.** `SecureClusterTest.aCertificateThatTheAuthorityGaveAnotherServiceWillNotDo`, and `RotationTest`.

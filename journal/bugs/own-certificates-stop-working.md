# Ed25519 and P-521 certificates stopped working, and a half-closed TLS caller got no reply

**Found by** an independent, model-run test of security. The half-close was known (K98), and its test had been changed to expect it (K141).

**How it showed.** With either kind of key, nodes of 0.3.0 started but could not reach each other. 0.2.0 worked with both.

**Cause.** e8448c77 had moved TLS to BoringSSL for speed. Netty's engine for it takes neither kind of key, and ends both directions of a stream at once.

**Fix.** That library is gone, and TLS runs on the JDK.

**Test.** `CertificateRenewalTest.nodesReachEachOtherWithAnyUsualKindOfKey`, and `AbandonedRequestsTest.theEndOfATlsStreamIsAHangUpToo` as it was before e5a92222. Both failed before the fix.

**Cost.** A new TLS connection costs a node about twice as much, by [the figures from then](../native-tls.md#measured). That was not measured again. JDK 25 has no post-quantum key exchange.

# `certs` used only the first authority in `ca.pem`

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** The manual replaces an authority by way of a `ca.pem` that holds both. A node that was renewed meanwhile got only the first, so it would not trust peers that the other had signed.

**Cause.** Only the file's first certificate was read. It was also named as the issuer, whichever authority's key signed.

**Fix.** A node gets every authority, and its issuer is the one that `ca-key.pem` belongs to. If there is none, `certs` says so and changes nothing. It costs nothing.

**Tests.** `CertificateRenewalTest.whileAnAuthorityIsReplacedANodeTrustsBothAndIsSignedByTheNewOne` and `theKeyOfAnotherAuthorityIssuesNothing`.

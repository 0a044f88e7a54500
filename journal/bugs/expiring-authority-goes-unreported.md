# The expiry metric went by the wrong authority

**Found by** an independent, model-run test.

**How it showed.** With the next authority added to `ca.pem`, the metric gave 365 days, though the one that had signed the certificate had 5 left.

**Cause.** `TlsFiles.expiry` took the latest end in that file.

**Fix.** It follows the signatures from the node's certificate upward, through intermediates too.

**Test.** `CertificateRenewalTest.theExpiryIsThatOfTheAuthorityThatSigned`, which failed before the fix.

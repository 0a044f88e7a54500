# An edit of the tokens locked the node out of their file

**Found by** an independent, model-run test.

**How it showed.** Root removed a token from a file of `root:tidewater` with mode 0640. The node could no longer read it, so the token stayed in force, and the next start failed.

**Cause.** The new file got the old one's owner, but not its group or mode. A renewed key got none of them.

**Fix.** `SecretFiles` writes both kinds, and keeps all three. Nor does `certs` any longer overwrite an authority's key when `ca.pem` is missing.

**Test.** `TokenCommandTest.anEditKeepsWhoMayReadTheFile`, and two cases of `CertificateRenewalTest`, which failed before the fix.

**Left.** An access control list is not kept.

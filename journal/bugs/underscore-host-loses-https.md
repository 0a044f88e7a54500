# HTTPS callers could not name a host with an underscore

**Found by** an independent, model-run test.

**How it showed.** `curl https://job_queue:7401` failed its handshake, once TLS was [back on the JDK](own-certificates-stop-working.md).

**Cause.** The JDK parses the name that a caller asks for, and refuses one that is no legal host name.

**Fix.** A node has one certificate, so it ignores that extension.

**Test.** `AbandonedRequestsTest.aCallerMayNameAHostWithAnUnderscore`, which failed before the fix.

# The PHP client could not reach an IPv6 address with TLS

**Found by** a model-run check of what the clients assume of other software.

**How it showed.** At `[::1]` it tried until its timeout, and said only "Failed to enable crypto".

**Cause.** PHP looks for the address with its brackets in the certificate.

**Fix.** The client gives `peer_name` without them.

**Test.** `PhpClientTest.anIpv6AddressMatchesItsCertificate`.

**Cost.** None.

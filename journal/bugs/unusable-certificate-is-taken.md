# A node took a certificate with which nobody could dial it

**Found by** an independent, model-run test, which started a node on 62 sets of files.

**How it showed.**

- A node started on a certificate that did not name its host, or on a revoked one. The same check guards a reload, so it would also take up a renewal that left out its advertised name.
- Eleven unusable keys and certificates were refused in the JDK's words, such as `Invalid CertificateVerify signature`, with no file named. A directory in place of the tokens gave only `Is a directory`.
- The JDK read a list of two certificates, whose second was cut short, as a list of one. `certs --revoke` dropped the first of a list that had a byte order mark.
- `join = a:1 b:2` passed as one address.

**Cause.** The node's handshake with itself checked everything at once, except the host.

**Fix.** `TlsCheck` shakes hands three times, for the key, the authority and the host, so each failure has a file. A running node keeps its present certificate if the new one fails. Telling the causes apart by the JDK's messages was rejected, as they are no interface.

**Test.** `UnusableFilesTest`.

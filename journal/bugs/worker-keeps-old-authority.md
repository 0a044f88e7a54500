# After the authority was replaced, a running worker stopped for good in silence

**Found by** an independent, model-run test that followed the manual, on real processes.

**How it showed.** The manual's steps were followed while `work` ran. After the node's next restart it ran no job, and printed nothing.

**Cause.** The client read `ca.pem` once, and tried a failed handshake again without a word.

**Fix.** The file is read for each new connection, and a client that has been connected warns once of a failed handshake. The Node.js and Python clients are given no file, so the manual now says to restart them.

**Test.** `SecureClusterTest.aRunningClientTakesUpAnAuthorityThatIsAddedToItsFile`.

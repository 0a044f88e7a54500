# A poll whose token was removed waited, and was then told to try again

**Found by** an independent, model-run test of the clients and connectors.

**How it showed.** It got 503 `unavailable`, five seconds after the end of its wait, and not 401.

**Cause.** The gateway's client for that token went on dialling. It was closed only when some other token first needed a client.

**Fix.** The gateway looks for such clients ten times a second, and ends their calls as `unauthenticated`. A call that may have taken effect is still `unknown`.

**Cost.** Each look hashes the secret of each open client.

**Test.** `TokensTest.aWaitingPollIsToldThatItsTokenWasRemoved`.

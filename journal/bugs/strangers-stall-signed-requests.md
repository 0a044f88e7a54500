# A caller with no token got signed SQS requests refused

**Found by** a model-run reading of the code. A test then showed it: eight bodies that stall got a signed one on a new connection a 503.

**Cause.** Until its body is whole a signed request is [a stranger](unsigned-request-stops-http.md) too, and waited in one line with those that stalled.

**Fix.** A stranger that finds no memory goes to the temporary file at once. From half full, those that have taken two seconds are put out of it.

Moving strangers there after 100 ms, as other slow senders are, was rejected: a thousand in line would each take their 100 ms.

**Cost.** Up to 256 MiB more in the temporary directory, which callers with no token can use. The old refusal remains where that cannot be written, or under a flood that fills the other half before those that stall are put out.

**Test.** `HttpServerTest.notEvenASignedRequestOnANewConnection`.

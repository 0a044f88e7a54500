# Small signed requests kept a stalled line of SQS bodies alive

**Found by** an independent, model-run attempt to break [the fix for one slow signer](one-slow-sqs-sender-refuses-others.md), which caused it. Behind 40 trickling bodies, a signed send waited 29 and 37 s.

**Cause.** Any signed request on a new connection counted as the line moving, though small ones never stand in it.

**Fix.** Only a body that needed the strangers' memory counts.

**Test.** `HttpServerTest.aSmallSignedRequestDoesNotShowThatTheLineMoves`.

# One slow signed SQS sender got a burst of fast ones refused

**Found by** an independent, model-run attempt to break [the fix for bursts](sqs-burst-refused-for-memory.md). Beside one sender at 50 KB/s, 126 to 227 of 400 got 503.

**Cause.** Any stranger's stall turned away everyone in line, as they might each stall in turn.

**Fix.** The line is turned away only if no body in it has shown a valid signature for two seconds. Junk that arrives whole does not count, so a caller with no token cannot keep a stalled line alive.

At first [any signed request counted](stalled-line-kept-alive.md).

**Test.** `HttpServerTest.norForOneThatStallsWhileTheLineMoves`.
